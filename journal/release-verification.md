# Verification of the release

All runs shared 32 cores with other builds and tests, at a load average of 50 to 310. No figure here is a speed.

| Commit | What it is |
|---|---|
| 0006773c | The engine before the last day's changes |
| e312732d | The frozen engine. The runs used a merge with the same `src/`. |
| 9612f89e | That engine with the repair of the migration below |

## Findings

| Finding | Found by | State |
|---|---|---|
| `firmdb site recover --from replica` took a directory of data format 2 for another cluster's. It has no incarnation until its first leader logs one. | A site that is lost before the upgrade | Fixed |
| A checkpoint of format 2 left the ledger's start at 0, so a loss report could claim to be complete. | Reading that path | Fixed |
| A request that a site's recovery ends said "did not reply before the timeout" at once. | A test on 2 CPUs | Fixed |
| e312732d opened no written data of formats 3 and 4: two released layouts embedded structs that had gained a field. `migration_test` shows it, and had not been run. | The audit | Fixed in 9612f89e |
| A storm of minor firings with arguments of 100 KB starves its table's readings again. | `stress_skipped_arguments_starve_readings` | [Fixed](long-arguments.md) |

The last is a regression. In six runs on 9612f89e and 0006773c, 8 to 42% of the readings were accepted and 46 to 80 of 80 trips committed. Three runs of 974354f between them had 83 to 100%
and every trip, and so did the control. A third of the node's CPU time copies arguments of firings that it has logged instead of skipped.
The untested guess is that firings wait for credits by their count and not their size.

## Sanitizers

`FIRMDB_SANITIZERS` as in `make sanitize`, except that the test programs' own files had `-O0`, which halves their compile time. A sanitized build has no Python package, so `make sanitize`
omits the Python tests; here they ran with an ordinary client against the sanitized programs. Reports went to files through `log_path`, so those of child processes count too.

| Sanitizer | Commit | Run | Result |
|---|---|---|---|
| ASan, UBSan | 0006773c | 670 seeds: 40 of each of 16 variants, and 10 of `full_blocks`, `one_fault` and `two_faults` | All pass |
| ASan, UBSan | 0006773c | 53 Python tests: interfaces, gateway, dashboard, examples, PostgreSQL comparison, upgrades | 51 pass. One lacked a program that was not built, and one met the first finding. |
| TSan | 0006773c | 646 tests of `backup`, `bench`, `cli`, `client`, `cluster`, `connect`, `dashboard`, `gateway`, `launcher`, `net`, `server`, `session` and `storage` | 641 pass, 4 skip themselves, and an export missed its deadline. |
| TSan | 0006773c | 46 Python tests | 43 pass. The rolling upgrade outlasted its 40 s, one lacked the package's path, and one was newer than the program. |
| TSan | 0006773c | `demo-small.toml`, which overloaded its 12 nodes | Only late answers |
| TSan | e312732d | The 21 tests of the socket and the endpoint, with the new send thread, 8 times | All pass |

No sanitizer reported anything.

**Not run:** the C++ tests under ASan and UBSan, hundreds of seeds for each variant, and any sanitizer on the frozen engine outside `src/net`. A file takes 10 s under ASan and a test file 40 s, so
the build needs several CPU hours. Nearly all of it is repeated after a change to `src/state/commit_records.h`, and the host had about one core for it after the freeze.

## Data of earlier releases

The archives had undecided transactions, pending firings and open episodes of one `until_committed` rule. They lacked the rest of a rule's state, their backups preceded all firings, and
their deadlines are five years old. The three releases were built from the history to close those gaps.

| Run on 9612f89e | 5550092 | 825fe29 | 974354f |
|---|---|---|---|
| The archives of logs and of checkpoints, and their backups | Pass | Pass | Pass |
| New, `rule_state_test.py`: `once`, expiry, remote and failed episodes, latches, hold-offs and arming, as far as the release had them; from a checkpoint, the log and a backup | Pass | Pass | Pass |
| New, `operations_test.py`: `upgrade status` and `finalize`, `replica add`, backup and restore, and `site recover` from a new backup, a migrated replica and an unmigrated one | Pass | Pass | Pass |
| Killed under load and upgraded at once, so that over 200 pending firings still commit. Each episode acts once or reports its failure. | Pass | Pass | Pass |

Before the freeze, that last run also passed twice for each release, a running hold-off survived the upgrade from 825fe29 and 974354f and the restore from 974354f, and a replica of 974354f that lacked
the last second gave a report that says where its list becomes complete. Backups of versions 1 and 2 have no episodes, so a lasting condition acts again after their restore, as documented.

## Two CPUs

The 408 tests that use the wall clock ran on 0006773c with `taskset` and two jobs, while other processes used the same CPUs. 406 passed in 16 minutes, including the rolling upgrade and the angle scheme.

| Failure | Cause |
|---|---|
| `RecoversASiteWithSeveralShardsFromReplicas` | Its scan was the client's first contact with a recovered shard, which ends a request by design. It now starts again, only after a history loss. |
| `OldBinaryReturnsOnlyUntilTheFinalization` | It waits for a healthy status, and the nodes rightly warned that they were descheduled. Unchanged. |

The rolling upgrade still has to fit 40 s of load, and every test that awaits a healthy status needs CPUs that nobody else saturates.

## Fault scripts

Of the 480 scripts of `tests/repro`, 160 passed on e312732d. That run was stopped for lack of CPU time, and the others ran on 9612f89e, among them the seven that had failed or timed out only then.

| Result | Scripts |
|---|---|
| Pass | 467, including the 12 that need a build of 5550092, and three intermittent known issues: `network_shards_overfill_narrow_link`, `storage_checkpoint_stall` and `storage_waiting_site_erases_current_files` |
| Known issues that fail | All 5 deterministic ones, and the other 5 intermittent ones. `stress_shared_cpus_answer_late` had 270,343 violations, and does not print their kinds. |
| Other failures | The regression above. `stress_storm_starves_slow_node` accepted 13 to 50% of the readings; 974354f accepted none on that host. |
| Inconclusive | `client_shared_deadline_blocks_catch_up` needs 270,000 calls within a minute. |

`operator_restart_blocks_site_recovery` passed once in four runs, which would fail CI. It now awaits the new node's election before its 3 s; whether that was the cause is unproven.
`dashboard_stale_page_stays_healthy` passed at the third attempt, when the host let its cluster be healthy.

Six of the seven original reproductions that were handed to the project pass on e312732d. `dead_hosts_fill_send_buffer` counted a change of term without a failed call. Its maintained copy, which
excludes handovers for lack of CPU time, passes.

## Package

The Debian package of e312732d, built with `-O2` and without LTO or the profile, passed `tests/packaging/run.sh`: installed under a prefix and unpacked, each used outside the checkout from a CMake project,
from Python and by `firmdb-demo`. The demos had no safety violation. `apt-get install` and the systemd service were not run.
