# A storm whose values varied still starved the trips

- **Found by:** the model tester for the core, in [the ranking of a storm's samples](stress_storm_starves_slow_node.md).
- **How it showed:** On a slow node, most trips of criticality 15 were missed if the storm's samples matched a critical rule that was not due, and a varying number of minor ones.
- **Cause:** A sample continued the storm, and so ranked lower, only if all its matching rules equaled those of the sensor's stored sample.
- **Fix:** The rank ignores the matching rules of the sample's lowest criticality, unless it has no other. A new match of any other rule still overtakes.
  Storing a sample without a look at its episodes still needs all matches to be equal.
- **Regression of the first version,** which compared only the highest criticality: A storm's sensor that newly matched a rule of 14 then waited with the storm, and missed that trip (`TripOfAStormSensorOvertakes*`).
  The model tester of the fix found it too, with `stress_storm_demotes_second_trip`.
- **After a leader change:** The same tester noticed that `TripOvertakesAStormWhoseSamplesMatchACriticalRule` had been loosened to avoid a handover. Restored, it missed its trip,
  because a new leader does not know its predecessor's skips. A sample now also ranks lower if each of those compared rules is within its pickup delay, which the episodes record.
  Such a sample fires none of those rules. For a critical `once` rule that has fired, a new leader still needs one sample of each sensor to know the storm.
- **Tests:** `engine.RankedStormTest.*`; script `stress_varying_storm_starves_trips`, which committed 12 of 14 trips in one run on a busy host.
- **Open:** Such a storm still ranks above the new events of every lower criticality, so trips of 14 starve behind a pending rule of 15 (`stress_ranked_storm_starves_second_class`,
  from the same tester). Ranking those samples by their minor firings would let them expire in the backlog, which restarts the pickup delay and so loses the trip of 15. I did not build it.
- **Limits:** Varying matches of several minor criticalities still give a sample the full rank. That node accepted 1% of the storm's readings in that run, and 2% with constant values.
- **Later:** that case passes at a385aa19; which change ended it was not traced. It is now `RankedStormTest.TripBelowThePendingRuleOvertakesAStorm`.
