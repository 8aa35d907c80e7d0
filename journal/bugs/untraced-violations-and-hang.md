# Two old failures that stay untraced

- **Found by:** a model that read the journal for failures without a cause.

| Failure | Attempt | Result |
|---|---|---|
| Five violations of unknown kind in `cost capacity.toml --variant fanout-1 --level-seconds 1` | 12 runs at 3526a91 and 3 at ad37179 on a quiet host, printing each violation | The output was lost before it was read. |
| The same | 3 runs at 4ce7cc8, seeds 20274, 21527 and 26561 | The first had a leader change without a fault and 18 violations, while its CPUs waited 14 s for the host. The three that were printed are late answers at one site. The others had none. That suggests lateness for the old five too, but does not exclude a safety violation. |
| Two gateway clients hung during overload after `kill_cluster` | An audit of ad37179 with the overdue handoff notice, seed 3092208110, 3 x 3 nodes on 4 CPUs, 12 `kill_cluster` and 12 `overload_site` faults, no storm | 22,507 operations, no unanswered statement and no safety violation. Not reproduced. |

The audit now times out each gateway statement and prints the gateway's stacks, so a recurrence would be traced.
