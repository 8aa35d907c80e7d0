# A node with an outdated cluster file updated 3 of 4 sites

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A whole-table `SELECT` and `UPDATE` committed without the last site.
- **Cause:** A start accepted any site count, and statements used the file's.
- **Fix:** Every message between sites has the number of sites that are known to have run. A node adds those that its
  file lacks as unreachable sites, and warns.
- **Rejected or failed:** Refusing to start or to lead would also stop the transactions that do not need that site.
- **Tests:** `engine.OutdatedTopologyTest`; script `operator_outdated_file_hides_site`.
- **Cost:** One byte in each message. A site that has run cannot be removed by restarting with a shorter file.
