# A revocation collided with the witnesses' recovery

- **Found by:** simulator seeds (`one_fault` 96007820 at 413d639), and then a denser form of that variant: only blind writes, one every 60 to 400 us.
- **How it showed:** `outcome_unknown` or a late lock, 1 to 6 ms late, after one fault or none that still had an effect. Witnesses were over 10 ms away.

| Cause | Fix | Test |
|---|---|---|
| A proposal at the control point was revoked as soon as the nearer acceptance was due. A reply that took 3 ms longer then lost, and the revocation met the recovery that had started. | The control point leaves 1.75 round trips to the farther witness before the revocation. | `FaultSweepTest`: `WitnessesReplySlowly` |
| W2 accepted commit in that recovery, and home at once sent ballot 5. That invalidated W1's acceptance of the revocation, which was a round trip closer. Home planned only for its answer, not for the release. | If the ballot cannot release in time, home first awaits W1's reply. | `LateRevocationTest.ABallotThatWouldReleaseLate*` |
| A cut toward home lost the replies. The witnesses still heard home, so they relayed nothing. | The reply to a revocation is relayed, within the budget. | `WitnessTest.RelaysItsReplyToARevocationAlthoughItHearsHome` |

- **Failed attempt:** A margin of 1.5 times the whole decision time counts the log write time six times. In `OverloadTest`, where that time is long, the
  site collapsed and 827 answers were unknown. My guess is that the earlier recoveries added load.
- **Cost:** Up to 0.75 round trips to the second witness more deadline, where witnesses are far. The minimum timeouts on the reference grid are unchanged.
  If W1 fails just after such a collision, the answer comes later than before.
