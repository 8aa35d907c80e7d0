# A lost site's host names delayed every other lookup

- **Found by:** the model tester for the operator's tools
- **How it showed:** With three names that time out, a new client of another site failed, and a restarting node needed
  30 s.
- **Cause:** One thread resolved all names in file order.
- **Fix:** Each lookup has a detached thread. Beyond 256 names, a lookup starts when its node is first needed.
- **Rejected:** A bounded pool, or `getaddrinfo_a` with its 20 threads: enough lost names fill either.
- **Tests:** `NameLookupTest`; script `operator_lost_site_names_block_lookups`.
- **Cost:** A short-lived thread for each name.
