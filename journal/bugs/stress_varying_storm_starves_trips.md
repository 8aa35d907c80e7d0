# A storm whose values varied still starved the trips

- **Found by:** the model tester for the core, in [the ranking of a storm's samples](stress_storm_starves_slow_node.md).
- **How it showed:** On a slow node, most trips of criticality 15 were missed if the storm's samples matched a critical rule that was not due, and a varying number of minor ones.
- **Cause:** A sample continued the storm, and so ranked lower, only if all its matching rules equaled those of the sensor's stored sample.
- **Fix:** The rank compares only the matching rules of the sample's highest criticality. A less critical match cannot be the reason to overtake at that criticality.
  Storing a sample without a look at its episodes still needs all matches to be equal.
- **Tests:** `engine.FiringStormTest.TripOvertakesAStormWhoseMinorMatchesVary`; script `stress_varying_storm_starves_trips`, which committed 12 of 14 trips in one run on a busy host.
- **Limit:** That node accepted 1% of the storm's readings in that run, and 2% with constant values.
