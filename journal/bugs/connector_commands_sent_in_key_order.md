# One transaction's commands leave in key order

- **Found by:** the model tester for connectors.
- **How it showed:** A procedure opened breaker 9 and closed breaker 2, and the broker got "close 2" first.
- **Cause:** A transaction's writes travel and apply in key order, each as soon as the earlier intents of its row are decided.
- **Fix:** None; the order is open. The connector and `--check` name each procedure that can write command tables with several statements,
  and the manual states the order that holds.
- **Failed attempts:** Only analyzed, not built. Participants reject a write set that is not in key order, and the lock plan relies on it,
  so the statement order would need a permutation in each prepare and vote. For updates that would give no guarantee, because one row can
  wait behind another transaction's intent, and holding the others back delays critical changes. For a table that only gets inserts it could
  work, at a cost for every transaction with several rows.
- **Tests:** `ProcedureCheckTest`, and `tests/repro/connector_commands_sent_in_key_order.py`.
