# A contingency that wrote nothing cancelled its child's retry

- **Found by:** the model tester for the core.
- **How it showed:** A child was refused, its contingency matched no row, and the episode counted as satisfied.
- **Cause:** The contingency replaced its primary in the episode, so only its own result was recorded.
- **Fix:** The primary's failure is recorded with its outcome. A write of the contingency overrides it.
- **Tests:** `engine.*GeneratedRetryTest`; script `rules_idle_contingency_cancels_retry`.
- **Cost:** A contingency that only reports runs at each retry.
