# A lost site kept an episode open at the healthy sites

- **Found by:** the model tester for the core.
- **How it showed:** A rule without a condition acted on the first of three overloads only.
- **Cause:** Each member of a probe had to succeed, also the child for the lost site, which had never written.
- **Fix:** A probe's children are paired with the plan, and the failure of one that has not written is ignored. The next episode fires it anyway.
- **Rejected:** Ignoring every failed child. One that had written would act again when its site returns.
- **Tests:** `engine.RemoteRetryTest.LostSiteKeeps*`; script `rules_lost_site_keeps_episode_open`.
- **Cost:** Each probe decodes the plan.
