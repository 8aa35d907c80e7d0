# The manual's alert missed a shard without a leader

- **Found by:** The model tester for clusters.
- **How it showed:** `firmdb status` exited with 4, and promtool found no firing alert.
- **Cause:** The expression matched on `site`, so a sibling's leader hid the failure.
- **Fix:** It matches on `site` and `shard`.
- **Tests:** `dashboard.sharded_site` applies the manual's labels to real samples; the script uses promtool.
- **Cost:** None.
