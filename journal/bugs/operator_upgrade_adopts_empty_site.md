# A site that was empty at an upgrade replaced the real one

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Queries committed without its rows, and its intact files were then ignored for good.
- **Cause:** Format 2 has no incarnations, so each site believed the first that it heard.
- **Fix:** Before an upgraded site serves, it logs one fixed incarnation for every site of its cluster file.
- **Tests:** `upgrade.old_directories`; script `operator_upgrade_adopts_empty_site`.
- **Cost:** A site that is added in the same step [needs an option](operator_upgrade_with_added_site.md).
