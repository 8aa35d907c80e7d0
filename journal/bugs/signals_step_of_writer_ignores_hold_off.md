# The step of a writer ignored the hold-off

- **Found by:** The model tester for the core.
- **How it showed:** An action shed one block and scheduled a second. Another firing of the group shed 0.3 s before or after that step, within a hold-off of 2
  s.
- **Cause:** The descendants of a writer lost the hold-off. That is right for those with its event time, but a step has a later one.
- **Fix:** Every write with a new event time checks and starts the hold-off. Descendants of a writer carry it with a flag, which a step clears. The flag is a
  bit of the site, because a released struct takes no field. It needs cluster version 8.
- **Rejected:** Keeping the hold-off active in all descendants needs no flag, but costs each a round trip, and could hold off a child with a long extension.
- **Tests:** `StepHoldOffTest`, over three depths and six offsets, and the script with and without `before`.
- **Cost:** Such a step reads the hold-off, so it needs that site and a validation. The writer's other descendants carry the hold-off and run without a write
  template.
