# A failing child at a normal load hides later overloads

- **Found by:** an earlier round's review. It is still open.
- **How it showed:** The rule acted on the first of three overloads only.
- **Cause:** Each normal sample's probe fails, and a failed probe ends nothing.
- **Fix:** None is possible: see [the proof](rules_banded_stages_repeat_action.md). DDL warns of the shape, and each miss is reported.
- **Rejected:** Ending the episode repeats the action in `rules_failed_probe_of_other_stage_repeats_action`, which has the same history.
- **Tests:** `engine.Homes/ProbeRetryTest.EachOverloadThatAFailedProbeHidesIsReported`; script `rules_failing_alarm_child_hides_overloads`, which is expected to fail.
