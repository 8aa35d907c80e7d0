# A fresh sample older than 60 s could not fire

- **Found by:** the model tester for rules.
- **How it showed:** With `valid_for = '15min'`, every firing of a sample that was 90 s old was refused with `deadline_missed`.
- **Cause:** An omitted deadline was 60 s from the event. The plan of a commit had a second such bound, of 120 s.
- **Fix:** For an event older than 30 s, the 60 s count from the present. The second bound is gone.
- **Tests:** `engine.SilentRuleTest.FreshSample*`; script `rules_old_fresh_sample_refused`.
- **Cost:** None.
