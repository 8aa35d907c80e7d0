# The notice of an overdue handoff was late

- **Found by:** The simulator: `P2.notice_in_time` in 8 of the 3,324 `retries` seeds from 10001.
- **How it showed:** `outcome_unknown` reached the stream of the site that fired a remote child 0.5 to 83 ms after the deadline + 20 ms.

| Cause | Seeds | Fix |
|---|---|---|
| The record was appended a fixed 10 ms before the limit, and took 10 to 15 ms to reach the stream with `nearest_sites`. | 12112, 12627, 13151 | It is appended two log latencies before the limit, between the deadline and 10 ms after it. A handoff that is younger than three reply times keeps the 10 ms, since a first contact needs a handshake. |
| A leader that was elected near the deadline first waited a reply time. | 12125, 12260 | It does not wait if the notice can still be on time. |
| A confirmation is not logged, so a leader that was elected up to 110 ms after the deadline reported a handoff that its predecessor had seen confirmed. It also repeated a notice. | 10668, 11593, 12508 | It ignores a firing of an earlier term if the log has an entry from 10 ms after its deadline or later. A handoff that is unfinished at that time causes such an entry. |

- **Result:** 1 of the 3,324 seeds fails. The fix changes the schedule of 13151: its source's leader is now killed 1.5 ms before the deadline while the home is down, and the
  failover takes 34 ms. No leader exists at the limit, which is the known case of several faults at one deadline. In 1,000 `one_fault` seeds, the checked notices went from 51 to 50,
  and `P2.notice_needs_fault` fails in seed 554 before and after.
- **Wrong guess:** Two of the seeds have a clock step, but the failover after the deadline caused their notices.
- **Rejected:** Logging each confirmation costs a record for every handoff of an episode. Dropping every notice that would be late passes the check, but
  leaves a firing without any answer until the repair if its site had no leader at the limit.
- **Tests:** `engine.HandoffNoticeTimeTest`.
- **Cost:** One log entry when a handoff is unfinished 10 ms after its deadline. A failover that ends within a round trip of the report time can report a handoff to a
  healthy home. A notice that would be late anyway is omitted if a leader logs an entry after the report time and fails before it has reported that handoff.
