# A backup trusted site 0 and the client's cluster file

- **Found by:** the model testers for the operator's tools and the clients.
- **How it showed:** After site 0 lost its disks, an empty backup replaced the good one. A site with an older catalog
  contributed a dropped table's rows. An outdated cluster file omitted an added site. Each exited with 0.
- **Cause:** The catalog came from site 0 alone, the site count from the file, and scans named tables by name.
- **Fix:** The new request `DescribeSnapshot` returns a site's catalog version, site count and known incarnations, and all
  sites must agree. Scans name the table's id. No other site reveals that a whole cluster is erased, so a cluster that never
  had a definition does not replace a backup that has some. The export of an event log had the same fixed site count, and
  now continues until a site does not exist. A symbolic link's target is replaced, instead of the link.
- **Tests:** `interfaces.backup`; scripts `operator_empty_backup_replaces_good_one`, `operator_backup_resurrects_dropped_rows`,
  `operator_backup_omits_added_site`, `client_scan_omits_added_site`.
- **Cost:** One request and reply type. A backup fails while a cut-off site lacks the latest DDL.
