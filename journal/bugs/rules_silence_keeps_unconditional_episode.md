# Silence did not end the episode of a rule without a condition

- **Found by:** the model tester for rules.
- **How it showed:** A line that was closed onto a fault after 65 s of silence did not trip.
- **Cause:** `is_outdated` required a condition.
- **Fix:** Only a `once` rule without a condition is exempt.
- **Tests:** `engine.LastingOverloadTest.SilenceEndsTheEpisode*`; script `rules_silence_keeps_unconditional_episode`.
- **Cost:** None.
