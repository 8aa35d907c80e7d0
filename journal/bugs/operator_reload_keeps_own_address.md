# A changed own address was reported as applied

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Nodes logged `restart_required: false` and kept their old sockets.
- **Cause:** No address counted as a static setting.
- **Fix:** The node's own does.
- **Tests:** `server.ConfigWatcherTest.OnlyTheOwnAddressRequiresARestart`; script `operator_reload_keeps_own_address`.
- **Cost:** None.
