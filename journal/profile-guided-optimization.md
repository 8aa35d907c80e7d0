# Profile-guided optimization

A hot leader's profile is flat, and its loop runs through most of the engine's code every millisecond, so
instruction misses seemed likely. This machine has no performance counters to confirm that.

With a profile, the storm at 1.5 times its rate on tmpfs cost 526 and 558 us of server CPU per committed
action, against 655 and 608 without, in alternating runs. The lowest class had 68 and 57% on time against
37 and 47%.

| Where the profile comes from | Verdict |
|---|---|
| A training run in every build | Doubles the build, needs a running cluster, and no two builds are equal |
| The simulator, in every build | Deterministic, but still doubles the build and omits the transport and storage |
| `cmake/profile.tar.xz`, from `make profile` | Chosen: 280 KB, no build time. A changed function only loses its gain |

It is recorded on `demo-medium.toml`, not on a scored workload. Functions that did not run are left out,
so that failover and rare SQL are not optimized for size.

Continuous mode, which would survive SIGKILL, wrote files that `llvm-profdata` rejected as truncated.
The benchmark now stops its nodes with SIGTERM.
