# A shadow firing that was shed had the status `refused`

- **Found by:** the model tester for the rules.
- **How it showed:** The docs say that every outcome in shadow mode is `aborted`. A held firing that was shed was `refused`.
- **Cause:** Admission control logs that outcome without the coordinator, which converted the status.
- **Fix:** The status is converted when the outcome is applied, whatever logged it.
  A site that refuses a child whose handoff never arrived cannot know its mode, so a shadow rule's child now stays at its writer's home.
- **Tests:** `engine.ShedShadowTest`, `engine.EpisodeContinuityTest.ShadowChildNeedsNoHandoff`.
- **Cost:** The outcome of such a child is in the stream of the writer's home.
