# A site's restart aborted children that depended on no reading

- **Found by:** the model tester for operators' tools.
- **How it showed:** A pending child and its contingency aborted with `stale_reading` in a schema without readings.
- **Cause:** "No data deadline" was the maximum time, from which the clock error had been subtracted.
- **Fix:** Any time in the upper half of the range means none, which also covers the firings that are logged already.
- **Tests:** `engine.SilentRuleTest.ChildOfAParentWithoutReadings*`; script `operator_restart_aborts_children`.
- **Cost:** None.
