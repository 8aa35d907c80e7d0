# A file with IPv4 and IPv6 replicas was accepted

- **Found by:** the model tester for the operator's tools.
- **How it showed:** Those replicas could not reach each other, so the site had no redundancy.
- **Cause:** A node has one socket of one family.
- **Fix:** The reader rejects numeric addresses of both families. Host names are not checked.
- **Tests:** `config.ClusterConfigTest.ErrorsNameTheLineAndTheCause`; script `operator_mixed_address_families`.
- **Cost:** None.
