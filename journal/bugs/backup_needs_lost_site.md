# No backup was possible once a site was lost for good

- **Found by:** a model that read the manual and the journal for documented limits.
- **How it showed:** A site that loses its disks cannot rejoin, and the remedy is a restore. A backup needed every site, so
  the healthy sites also lost their commits since the last one.
- **Cause:** The command had no way to omit a site, and always connected to site 0.
- **Fix:** `firmdb backup --skip-site N`. The file records the sites, and the backup and its restore warn of them. It
  refuses an existing file, which may have the only copy of the lost site's rows.
- **Tests:** `interfaces.backup` (`test_skips_a_lost_site`).
- **Cost:** One option. The lost site still does not rejoin the running cluster.

## One lost shard

- **Found by:** erasing one shard's disk on a running cluster, and following the advice of the failed backup.
- **How it showed:** `--skip-site` dropped the site's intact shards too, and with them its unsplit tables. In a cluster of one site it left nothing.
- **Fix:** `--skip-shard SITE-INDEX`. A scan's start key already lists the unfinished shards, so no request changed. The index is required, because `3` alone also names the site.
- **Tests:** `interfaces.lost_shard`.
- **Left:** A write within one site has no witness. If the lost shard coordinated one that a sibling has not seen decided, the backup fails.
