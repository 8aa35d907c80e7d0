# An unknown window made a whole argument NULL

- **Found by:** the independent test of signals.
- **How it showed:** While a window was not full, the argument `coalesce(window_avg(NEW.v, '1s'), 5)` was NULL, and `criticality => CASE WHEN window_avg(...) > 5 THEN 15 ELSE 14 END` was 8.
  Such a `site` was the sensor's.
- **Cause:** The action was evaluated on the condition's row, where an unknown value propagates through every operator. It became NULL only as the result.
- **Fix:** The action's row has NULL for an unknown window. The rank of a waiting sample, whose windows are not computed yet, still assumes the highest criticality.
- **Test:** `engine.RuleInputTest.UnknownWindowIsNullInArgumentsAndOptions`.
