# A site that was added during an upgrade from format 2 was ignored

- **Found by:** the model tester that checked the storage and backup fixes.
- **How it showed:** Queries over all sites failed, and the only remedy needed the old build.
- **Cause:** The upgraded sites expect one fixed incarnation of every site in their cluster file, and an empty site
  draws its own.
- **Fix:** `firmdb node --added-at-upgrade` gives an empty site that incarnation.
- **Rejected:** Admitting it by default. Format 2 stores no site count and no list of peers, so the files are the same
  whether the empty site is new or has lost its disks, and the latter must be
  [ignored](operator_upgrade_adopts_empty_site.md).
- **Tests:** `upgrade.old_directories`, on an archive.
- **Cost:** The operator must give the option.
