# Skipping a firing with long arguments starved the readings

- **Found by:** the model tester for the core. It is a regression of [giving a skip its arguments](stress_storm_skips_transient_firings.md).
- **How it showed:** With arguments of 100 KB, a storm of criticality 0 left all of its readings unacknowledged, and up to 2 of 80 trips were lost.
- **Cause:** Each skip evaluated and logged its first rule's whole action.
- **Fix:** A skip logs at most 1 KiB of text arguments, and otherwise NULL for every argument, so that a subscriber can still index them. That rule's action is then not
  evaluated for a skip until the catalog changes or no sensor's latest sample has a skip.
- **Tests:** `engine.FiringStormTest.SkipReportsLongArgumentsAsNull`; script `stress_skipped_arguments_starve_readings`.
- **Cost:** Such an outcome identifies its sensor only by `firing_reading`.
