# Sessions that shared a narrow link prolonged its queue

- **Found by:** The model that fixed the storage bugs. `NarrowSiteLinkTest.LargeHandoffEndsAfterItsDeadline` failed once a few messages had grown by some bytes.
- **How it showed:** While a handoff of 400 KB went to three replicas over one link of 4 Mbit/s, the round trip rose from 10 to 135 ms. Critical calls
  took up to 148 ms after the first burst, and one missed its deadline in 1 of 24 runs with different start times.
- **Cause:** A session at its smallest window took the remaining delay for a longer route, and multiplied its window to fill that. The delay
  was the queue of the other sessions, which then did the same.
- **Fix:** It adopts the delay but keeps its window, which grows only by probing. The same calls took at most 89 ms, and none missed its deadline.
- **Tests:** `engine.NarrowSiteLinkTest.SessionsThatShareTheLinkDoNotProlongItsQueue`.
- **Cost:** After a narrow route has become longer, its window grows by an eighth in each round trip instead of at once.

## It returned

Four more bytes in a prepare failed the test again. Each session still adopted the others' queue as its base within one round, and then probed 4 ms above it.
A session now waits before it adopts a delay. The slowest critical call, over 12 to 16 seeds:

| Wait, ms | Slowest call, ms | A link that became longer and narrower, Mbit/s of 10 |
|---|---|---|
| 0 | 85 to 139 | Over 8.5 |
| 100 | 74 to 90 | Over 8.5 |
| **200** | 62 to 82 | Over 8.5 |
| 500 | 53 to 66 | 8.25 |
| 1,500 | 44 to 49 | Under 8.5 |

Shrinking the window further during the wait gained nothing (57 to 73 ms with 500).
