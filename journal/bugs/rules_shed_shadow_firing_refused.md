# A shadow firing that was shed had the status `refused`

- **Found by:** the model tester for the rules.
- **How it showed:** The docs say that every outcome in shadow mode is `aborted`. A held firing that was shed was `refused`.
- **Cause:** Admission control logs that outcome without the coordinator, which converted the status.
- **Fix:** The status is converted when the outcome is applied, whatever logged it.
- **Still open:** A site that refuses a child whose handoff never arrived does not know that it is in shadow mode.
- **Tests:** `engine.ShedShadowTest`.
- **Cost:** None.
