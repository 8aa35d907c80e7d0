# A storm starved the readings and trips of a node that lacks CPU time

- **Found by:** the model that ran all fault scripts at once: `stress_minor_firings_starve_readings` committed 0 of 15 trips.
- **How it showed:** It repeats if each node shares a CPU with busy processes. The table has single runs on a host with other load.

| Replicas, busy processes on each one's CPU | Readings accepted, before | Trips, before | Readings, after | Trips, after |
|---|---|---|---|---|
| 1, 2 | 5% | 0 of 15 | 100% | 64 of 64 |
| 1, 5 | 1% | 0 of 15 | 92% | 38 of 39 |
| 3, 1 | 82% | 0 of 19 | 100% | 65 of 65 |
| 3, 3 | 4% | 0 of 15 | 100% | 53 of 53 |
| 3 on one CPU, 0 | 100% | 9 of 24 | 100% | 79 of 79 |

- **Cause:** Shedding had a floor. Each sample still cost one whole firing, three evaluations of each rule's condition, one of its action and a
  lookup of its episode. Where that exceeded the CPU time, the backlog grew, and the trip's sample waited in it until it had expired.
- **Fix:**
  1. Half of a poll's share goes to the sensors whose samples fire the most critical rules, each sensor's in order. The other half goes by age,
     because a critical check may read any table. A criticality is not skipped for the delay of less critical samples.
  2. At three times its delay limit, a criticality is saturated, and loses the firing for each sample. A sample whose predecessor skipped the same
     rules is then stored without a look at its episodes.
  3. Skipping evaluates only a rule's criticality, and a condition is evaluated once when its sample is stored.
- **Incomplete at first:** If every sample of the storm also matched a critical rule that was not due, a trip overtook none (the model tester of the fix: 62 of 189 trips).
  A sample whose sensor has skipped firings for the same matches now ranks below the others of its criticality (`stress_ranked_storm_starves_trips`, `TripOvertakesAStorm*`).
- **An oscillation:** `StarvedStormTest` later lost 1 of 12 trips. Whenever the backlog emptied, the next samples fired all their rules again. Of ten CPU costs from 30 to 70 us, four failed, and five with a
  saturation that lasted 1 s. None fails now that the excess outlasts the backlog for a second after a saturation.
- **A reserve that grew with the load:** The test lost a trip again, at 1 of 21 CPU costs, after unrelated changes shifted its timing. Long polls had raised the log's latency, which the control
  point multiplied, so the trip aborted 73 ms before its deadline. With the [reserve at base delays](../stalls.md), none of 41 costs from 30 to 70 us fails.
- **Rejected, by argument:** Shedding by the measured wait for a CPU. It misses steal time and slow CPUs, whereas the readings' delay shows every cause.
- **Tests:** `engine.StarvedStormTest.*`, `engine.FiringStormTest.CriticalSampleOvertakes*`; script `stress_storm_starves_slow_node`.
  The other `FiringStormTest` cases have their original 10 us for each unit of work again, which had been lowered to 7 us after a pre-vote.
- **Cost:** Once readings have waited 5 ms, a critical check can start before an earlier sample of another sensor is stored.
- **Limits:** Leaders that wait over 10 ms for a CPU are still replaced: 7 and 6 times in the third and fourth row. A node that cannot even match
  conditions and record skips fills its backlog, and then delays every publish.
