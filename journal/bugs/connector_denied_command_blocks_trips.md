# One denied command blocked all trips

- **Found by:** the model tester for connectors.
- **How it showed:** A broker that answers an unauthorized PUBLISH with DISCONNECT ended each new connection, and five of five trips
  expired.
- **Cause:** The unanswered command was always first in the next connection.
- **Fix:** A publication that was unanswered at a refusing DISCONNECT, or at two other losses, is sent alone. It is reported as `refused` at
  the second refusal or the fifth loss. After a refusal the connector reconnects at once.
- **Tests:** `CommandQueueTest.EveryCommandReachesItsDeviceOrIsReported`, and `tests/repro/connector_denied_command_blocks_trips.py`.
- **Cost:** After a refusal, up to 20 commands take one round trip each.
