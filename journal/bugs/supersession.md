# A minor firing aborted a critical trip, and an unordered firing did not say so

- **Found by:** the model tester for rules.
- **How it showed:** An alarm of criticality 1 superseded 55 to 67 of 1,000 trips. One of 5 superseded a child of 15 at another site. An older reset
  overwrote a trip with another home, and neither outcome had a message.
- **Cause:** A family's criticality was read from the applied state of the sensor's site, which lacks a root that is only appended, and descendants elsewhere.
  The record that marks a firing as unordered stayed at the sensor's site.
- **Fix:** A family keeps its root's criticality, and other homes report theirs. A demand also names the highest criticality that it may abort, which
  covers children that appear after it. The handoff carries the mark.
- **Remainder:** [A firing at a site that is cut off](rules_old_reset_overwrites_trip.md).
- **Tests:** `engine.SupersessionTest`; scripts `rules_minor_firing_supersedes_trip`, `rules_remote_child_superseded`, `rules_old_reset_overwrites_trip`.
- **Cost:** A few bytes in two messages.
