# Restored checks of the simulator and the unit tests

These checks had been loosened after a failure. [restored-checks.md](restored-checks.md) has those of the audit and the benchmark.

| Check | It had become | Now |
|---|---|---|
| Real-time order | The workload waited for the initial load's timestamps, so nothing saw a timestamp that led real time. | `P3.real_time_order` compares all pairs of clients' commits with the documented bound: twice the clock offset, and 100 ms more only after a fault of a leader, its links or a clock. The first version overlooked that a leader with a wrong clock hands over (seed 98003102). |
| `P3.follows_load` | Any earlier step of a majority of clocks excused a read before the load. | Only a step in the workload's first 100 ms does. By then, every site has logged a ceiling above the load. |
| `P5.shedding_order` | Unknown answers could take a class below 20, and so skip the burst. | Such a burst is checked too, with the shares that are certain. Known answers are compared as before. |
| P2 during a slow sync | Not checked until the delayed sync completes | Unchanged. The disk is slow until then, and only a slow majority excuses anything. |
| Inherited attempts after a restart | One or two | One, as at first |
| `LargeReadTest` | 20 ms | 12 ms, as at first. The later `PagedReadTest` measures up to 13.1 ms, and allows 13.6 instead of 20. |
| `TwoStreamsShareTheLink` | 4 s | 3 s, as at first |
| `InsertsManyRowsInOneRound` | 1,000 rows instead of 5,000 | 1,024, the limit of a transaction |
| `PollBudgetTest.IgnoresIdleTime` | 2.5 ms instead of 48 | 3 ms, from which a poll counts as late. A second test shows that 48 ms of idling limit only one poll. |
| An emulated `fsync_ms` | A lower bound, not an addition | Unchanged: the workload format defines it so. |
| Operands that can fail and be skipped | Not compared with PostgreSQL | Compared over columns, which PostgreSQL's planner does not evaluate early |
| The benchmark's command tests | A deadline of 4 s instead of 300 ms | Unchanged. They assert safety, now with freshness, on 2 loaded cores, and no time limit. |
| `ClusterFixture::commit_statement` | Repeated a conflict or a missed deadline of 10 s | Fails on them. It repeats only a refusal, or an attempt that a lost leader left without effect. |
| A notice of an unconfirmed handoff | Accepted always | Needs a fault, and must be on time. A missing notice is still checked only by `UnexpectedChildTest`. |
| The message of a firing that a restart aborted | Excused by a slow disk at any site | Needs a restart of the firing's source or home |
| `MixedAccessTest` | Accepted a constraint violation from any call | Only from the one that can violate it |

With these checks, 1,000 new seeds of each of the eight variants found no new violation of P3 or P5.
