# A directory of the previous release overwrote two upgraded ones

- **Found by:** The model testers for the operator's tools.
- **How it showed:** After an upgrade, the old build ran on the saved copies. The cluster returned to the upgraded directories, but one replica kept that of
  the trial. The site served 200 abandoned rows and none of 20 acknowledged ones, or both intact replicas exited.
- **Cause:** A directory of an earlier format had the unknown [branch](storage_abandoned_disk_overwrites_site.md), which matches every other.
- **Fix:** It has the branch of a log whose branch is lost, which matches only itself. The upgrade's branch is
  [announced](storage_crash_at_branch_stops_site.md) while the site serves, and logged only once every replica has stored it.
- **Failed attempt:** A majority sufficed after 500 ms, as for the other branches. A tester killed one replica during an ordinary upgrade, and it stayed `recovering`
  (script `storage_crash_during_upgrade_strands_replica`).
- **Invariant:** A replica shares the upgrade's branch only if it was running, and compared its log, when that branch began.
- **Tests:** `upgrade.old_directories`, `storage.StatusFileTest.EarlierFormat*`; the script of this name, also with `three_sites` and `reverse`.
- **Cost:** A directory that misses its site's upgrade must be emptied, although its log may be a prefix. While a replica that crashed during the upgrade stays down,
  its site has no branch, and so lacks this protection. One upgraded directory keeps two of the earlier
  format `recovering`, because either side may have the later commits.
