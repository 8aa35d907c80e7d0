# A site that was upgraded late ignored a site that had been added meanwhile

- **Found by:** The model tester for the operator's tools.
- **How it showed:** Site 2 was down during the upgrade from data format 2, and site 3 was then added. After its return, sites 2 and 3 ignored each other
  permanently, and every backup failed.
- **Cause:** [An upgraded site](operator_upgrade_adopts_empty_site.md) expects the fixed incarnation of every site in its present cluster file.
- **Fix:** An upgraded site's heartbeats name the first site that was not in its file. A receiver withdraws its expectation for that site and
  the later ones, unless it has had contact with them, and then treats them as any added site.
- **Invariant:** Sites are only appended, so one that a cluster file lacked at the upgrade has no data of format 2.
- **Rejected:** Asking the neighbors before logging the expectation. A site must also start in isolation.
- **Tests:** `test_late_site_admits_a_site_that_was_added_after_the_upgrade` in `upgrade.old_directories`; the script of this name.
- **Cost:** Two or three bytes in each heartbeat of a cluster that was upgraded from format 2.
