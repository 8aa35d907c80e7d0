# The supervisor killed all its nodes

- **Found by:** the model tester for the operator's tools.
- **How it showed:** `firmdb up` and `firmdb node --host` exited, and took their nodes along, if `logs/` was missing
  at a restart, if standard error was closed, or if one replica needed over 60 s to catch up.
- **Cause:** Each threw an exception out of the supervisor.
- **Fix:** A failed start is reported and repeated every second, the log directory is created again, messages are
  dropped if they cannot be written, and a slow start is a warning.
- **Tests:** `cli.SupervisorTest.UpRestartsANodeAfterItsLogCouldNotBeOpened`, `RestartsANodeAlthoughItsOwnOutputFails`
  and `UpContinuesWhileANodeIsSlowToStart`; scripts `operator_up_dies_without_logs`,
  `operator_host_dies_on_closed_output`, `operator_up_kills_recovering_cluster`.
- **Cost:** After 60 s, `firmdb up` prints `Ready` below its warning although a replica is not.
