# An undecided write hid a later committed setting

- **Found by:** the model tester for signals.
- **How it showed:** A lowered pickup was answered `committed`, but 2 s of overload did not trip, while a write of another column awaited a paused site.
- **Cause:** A lookup applied only the committed intents that precede all undecided ones.
- **Fix:** It applies every committed intent.
- **Tests:** `engine.ExactInputTest.SettingFollowsAnUndecidedWriteOfAnotherColumn`; script `signals_setting_hidden_by_undecided_write`.
- **Cost:** None.
