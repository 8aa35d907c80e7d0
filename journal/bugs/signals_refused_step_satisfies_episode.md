# A step that was refused for memory satisfied its episode

- **Found by:** the model tester that followed the known leads.
- **How it showed:** A trip and its contingency were refused during a storm of steps, and the rule never fired again.
- **Cause:** That of [the held-off step](signals_held_off_step_satisfies_episode.md).
- **Fix:** The same. The key fails, and each later sample retries it.
- **Failed attempts and rejected fixes:** Exempting a contingency from the limit would leave the memory unbounded.
- **Tests:** `engine.Homes/StepEpisodeTest`; script `signals_refused_step_satisfies_episode`.
- **Cost:** None beyond that fix.
