# Sites outside site 0's neighbor graph got no DDL or disarming

- **Found by:** the model tester for the operator's tools.
- **How it showed:** With two regions that list only their own sites, or with derived neighbors in regions of 13, a
  dropped rule kept tripping and a dropped role kept writing.
- **Cause:** Definitions and arming spread along heartbeats, and nothing checked that the graph was connected.
- **Fix:** `connect_neighbor_graph` adds a site's successor as a neighbor unless they share a biconnected component.
- **Rejected:** Rejecting such a file, which would stop clusters that run today.
- **Tests:** `config.ClusterConfigTest.NeighborsConnectAllSitesWithAnyOneDown`; script
  `operator_split_neighbors_miss_ddl`.
- **Cost:** At most one more neighbor for a site, and none if the graph is biconnected.
