# Counter updates on large rows ran every replica out of memory

- **Found by:** the model tester for overload and limits.
- **How it showed:** Increments on 500 rows of 60 KB killed all three 1 GiB replicas, and again at each restart.
- **Cause:** An increment is a few bytes in the log but supersedes a whole row. Old versions stay for at least 250 ms,
  nothing limited their rate, and a replay needs the same peak.
- **Fix:** `participant::VersionBudget` adds the rows that voted updates will supersede to the old versions. A vote
  beyond its criticality's share is refused with `overload`, so the log never holds more than a replay can apply.
- **Tests:** `engine.MemoryBudgetTest.ShedsUpdatesOfLargeRowsByCriticality`; script `stress_old_versions_crash_loop`.
- **Cost:** Updates of rows over 256 bytes can be refused, and one transaction cannot update more than its share.
  Speed was not measured. The version log still counts a row of over 56 KiB as 56 KiB once it is applied.
- **After an independent test:** minor updates and readings filled every share, and got trips of criticality 15
  refused: the version log counts whole blocks, and readings are never shed. Each criticality above 0 now has a
  reserve (`MinorUpdatesDoNotGetACriticalOneRefused`; scripts `memory_minor_updates_refuse_trip`,
  `memory_readings_refuse_trip`).
