# The contingency of an invalid firing raised no fence

- **Found by:** the model tester for the leads.
- **How it showed:** An overdue reclosure committed after the contingency's trip.
- **Cause:** A root whose arguments failed ended without `start_root`, which alone collected the fences against overdue firings.
- **Fix:** `attach_fences` runs on both paths.
- **Tests:** `engine.Trips/UnreachableReclosureTest.*`; script `rules_argument_error_skips_fence`.
- **Cost:** None.
