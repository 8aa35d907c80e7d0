# Clients adopted a cluster file that the nodes rejected

- **Found by:** the model tester for the operator's tools.
- **How it showed:** After an older file without the last site was put back, running clients lost that site.
- **Cause:** Only nodes checked for forbidden changes.
- **Fix:** Clients use the same `find_forbidden_change`.
- **Tests:** `interfaces.cluster_file_reload`; script `operator_client_adopts_rejected_file`.
- **Cost:** None.
