# A connector ran on without its dropped cursor

- **Found by:** the model tester for combinations of operations.
- **How it showed:** After `drop_cursor`, the connector only logged errors. The commands of its next downtime were skipped.
- **Cause:** The next start created the cursor at the end of the stream.
- **Fix:** The connector opens its cursor once a second. That creates a missing one at its first unfinished command, or with several shards
  at the end of the stream. A subscription no longer fetches a catalog that the client has.
- **Failed attempts:** Reacting to a failed acknowledgement is not enough: an idle connector sends none.
- **Tests:** `MqttConnectorTest.CreatesADroppedCursorAgain`, and `tests/repro/cluster_connector_runs_without_cursor.py`.
- **Cost:** One confirming log entry a second for each connector and shard. A connector that stops within a second of the drop has no
  cursor.
