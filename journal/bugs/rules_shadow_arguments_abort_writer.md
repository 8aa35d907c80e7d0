# The arguments of a shadow rule aborted its live writer

- **Found by:** the model tester for the core.
- **How it showed:** An update of many rows failed with `limit_exceeded` once a shadow rule was on its table.
- **Cause:** Shadow children shared the writer's limit on the arguments' size.
- **Fix:** They have their own, beyond which they do not fire. They also reserve no time of the writer for a handoff.
- **Tests:** `engine.EpisodeContinuityTest.ArgumentsOfShadowRules*`; script `rules_shadow_arguments_abort_writer`.
- **Cost:** None.
