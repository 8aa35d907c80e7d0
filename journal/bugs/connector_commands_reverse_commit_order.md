# An older "close" followed the trip of its breaker

- **Found by:** a model tester of the connectors.
- **How it showed:** With an append-only command table, a breaker ended closed while its row said open.
- **Cause:** The stream orders only the changes of one row. The decision of a remote transaction can arrive after a later local one has
  committed.
- **Fix:** In part. The connector keeps the latest commit timestamp of each recent topic and criticality, and reports an older, less
  critical command as `superseded`. It warns of a topic that several rows share. Commands of equal criticality can still be reversed, and so
  can two between which the connector restarts.
- **Failed attempts:** Superseding every older command was rejected. The connector cannot tell a log of one breaker's commands from one
  topic for several breakers, where that would withhold a trip. Holding the trip back until the earlier decision arrives would make it wait
  for another site.
- **Tests:** `TopicOrderTest`, and `tests/repro/connector_commands_reverse_commit_order.py`.
- **Cost:** On a topic that several devices share and that has a column outside the key, a command can be reported instead of sent. The script now also counts reports.
