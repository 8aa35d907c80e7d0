# A scan ended early, or omitted a site

- **Found by:** the model testers for the clients and the gateway.
- **How it showed:** A scan or `COPY TO` of a table that was dropped and created meanwhile ended without an error. A
  client with an older cluster file omitted an added site.
- **Cause:** Each page named the table by name, and the site count came from the client's file.
- **Fix:** A page has the table's id and the node's site count. A site refuses another id, or a start key of another
  table, and the scanner fails if the node knows more sites.
- **Tests:** `interfaces.replaced_table`; scripts `client_scan_recreated_table`,
  `gateway_copy_to_truncated_by_recreate`, `client_scan_omits_added_site`, `operator_export_omits_added_site`.
- **Cost:** Two fields in `ScanReply`, and one in `Scan`.
