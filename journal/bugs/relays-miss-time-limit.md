# A cut link made answers and lock releases late

- **Found by:** simulator seeds at 825fe29, and the model tester for deadlines (the regression below).
- **How it showed:** `outcome_unknown` despite a path to a quorum, or a lock after the deadline + 20 ms.

| Cause | Seeds at 825fe29 | Fix |
|---|---|---|
| No control point reserved time for a relay | 73025220; `partitions` 74001537, 74001705, 74004241; by their faults also 73029999, `partitions` 74003484, 74004375, 853710670 | Heartbeats report round trips. Home reserves the relayed ones, and revokes earlier if both links may be cut. |
| A message that a cut lost before its detection was repeated 20 to 30 ms later. The limit on copies to followers also disabled relays. | Found by the scripts | The router keeps such messages, and relays them once the link is silent. |
| W1 deferred a revocation past the limit | 73000956, 73034185 | The deferral ends while the revocation can still be in time. |
| A stalled node took reports of its own silence for a cut | None | It ignores them, and relays after 5 ms of silence have a budget. Not measured on separate machines. |

- **Failed attempts:** Revoking at the relayed time without evidence of a cut raced with healthy recoveries (`dense_faults` 2, `one_fault` 13919).
  Reserving the slowest of three relays without a bound let one site 150 ms away refuse every 100 ms trip of the others, even after it had died.
  Relays over 32 ms no longer count.
- **Tests:** `FaultSweepTest`, of whose first 15 scripts 9 failed at 216ba88; `WitnessTest.DoesNotDeferARevocationThatWouldThenEndTooLate`; `RelayTest`;
  `DistantRelayTest`. Two of those 15 scripts still fail,
  and are among the known misses. Milder forms of them pass.
- **Cost:** By the formula, up to about 20 ms more deadline where relays are far, and about 2 ms on the reference grid. Up to 16 round trips in each heartbeat.

| Failing seeds | Before | After |
|---|---|---|
| `partitions` | 5 of 6,000 | 0 of 3,000 |
| `standard` | Not run | 0 of 3,000 |
| `one_fault` | 2 of 15,000 | 4 of 20,000, before the kept messages and the evidence for a revocation; three had a slow CPU |
| `two_faults` | 6 of 6,000 | 6 of 6,000 |

One benchmark of ad37179 on a quiet host ran `storm`, `leader_faults`, `site_pause`, `partial_partition`, `split_cascade`, `tight_guards` and
`demo-large` three times each. Its output was lost before it was read. At 4ce7cc8, three runs of `storm` (seeds 20274, 21527, 26561) passed with no
violation or leader change: 100.000% of the top class on time, p99 27.0 to 28.6 ms, and 342 to 349 us of CPU per action. No baseline ran beside them.

## What remains

`faults_outlast_reserved_time.py` shows all but the last.

- Two or three faults near one deadline: a lost decider and a cut among the others, or faults at all three deciders (73085797, 73037044, by their faults).
  Each further fault costs another detection or relay, so no finite reserve covers every series.
- A site that restarts as a whole waits 500 ms for a neighbor that is down, and is no witness meanwhile (83001445, 83015988 and 83019149 at 216ba88).
  That wait detects a rollback, which protects commits.
- A timeout of a few milliseconds with 8 ms syncs ends before the next leader refuses it. A measured minimum in the client was tried and removed:
  after a disk stall the client kept refusing 20 ms deadlines.
- A leader whose CPU becomes several hundred times slower is late until it hands over (73008639).
