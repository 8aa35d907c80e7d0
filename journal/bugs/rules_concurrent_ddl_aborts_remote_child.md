# Unrelated DDL aborted remote actions

- **Found by:** the model tester for rules.
- **How it showed:** While four clients created rules, about half of the firings with `site =>` aborted with `catalog_changed`, as did their contingencies.
- **Cause:** A node compiled all pending versions as one, so it never had the version that the firing named.
- **Fix:** It compiles up to 32 pending versions separately. A version that it still lacks, as after a rewrite of the catalog log, is replaced by the next one if
  the versions around it share all procedures.
- **Tests:** `engine.SilentRuleTest.ChildRunsAtASiteThatReceives*`; script `rules_concurrent_ddl_aborts_remote_child`.
- **Cost:** A node that is behind compiles up to 33 times instead of once before it adopts the latest version.
