# A trip at the end of a restore does not reach its actuator

- **Found by:** the tester of recovery and restore.
- **How it showed:** A feed ran during the restore. Its rule committed a command, and the device got nothing.
- **Cause:** Rules fire once the restore has created them. Cursors are refused until it ends, and a new one starts at the end of the stream.
- **Fix:** None. The manual says to start the feeds after the cursors exist. A fix needs a logged stream position at which the restored rows end, and a limit on how long new cursors start there.
- **Tests:** script `restore_loses_first_command`, which fails.
