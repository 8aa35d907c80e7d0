# Clients adopted a cluster file that the nodes rejected

- **Found by:** the model tester for the operator's tools.
- **How it showed:** After an older file without the last site was put back, running clients lost that site.
- **Cause:** Only nodes checked for forbidden changes.
- **Fix:** Clients use the same `find_forbidden_change`.
- **Tests:** `interfaces.cluster_file_reload`; script `operator_client_adopts_rejected_file`.
- **Cost:** None.
- **After an independent test:** a client that started during a rejected file ignored all valid ones. It now also
  accepts a file that is a permitted change of the previous one (only the script
  `gateway_keeps_rejected_cluster_file`).
- **After a second one:** that let a file without a site pass when it was saved twice. Such a file is now always
  ignored (the same test; script `operator_client_adopts_resaved_rejected_file`).
- **After a third one:** both patches were incomplete, because no sequence of files tells a client which of them the
  nodes accepted. Nodes now report their site count and a digest of the replica counts, and the client judges a file
  by those (the same test; scripts `operator_client_keeps_withdrawn_site_file` and
  `operator_client_adopts_resaved_replica_count`). That costs 12 bytes in each `LeaderInfo`.
- **After a fourth one:** a client that had heard of an added site never followed a restore onto its initial sites at new
  addresses. After 3 s without any node, it also accepts its initial layout (the same test; script
  `operator_client_ignores_file_after_added_site`).
