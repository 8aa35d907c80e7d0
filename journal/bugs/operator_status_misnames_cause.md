# Status named the wrong cause of a silent node

- **Found by:** the model testers for the dashboard and for the operator's tools
- **How it showed:** One paused node gave "site 0 did not reply". With expired node certificates, a serving site had
  "no leader", and nothing named the certificate.
- **Cause:** The timeout message always named the site, and only `connect` reported handshake errors.
- **Fix:** A request to one node names that node, and its error includes a recent handshake error. A site with silent
  nodes "has no leader that answers".
- **Tests:** `dashboard.reports`; scripts `dashboard_node_warning_names_site` and
  `operator_status_hides_expired_certificate`.
- **Cost:** None.
