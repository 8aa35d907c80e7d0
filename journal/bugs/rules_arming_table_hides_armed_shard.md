# `firmdb_rule_arming` showed a site as disarmed while one of its shards was armed

- **Found by:** the model tester that followed the known leads.
- **How it showed:** A shard that was cut off tripped 10 lines after the table had shown its site as disarmed.
- **Cause:** The table was read only at the first shard.
- **Fix:** It is read at every shard. A site's row is that of an armed shard if there is one, and a shard without a change counts as armed.
- **Tests:** `engine.ShardedArmingTest.SiteIsNotShownAsDisarmedUntilAllOfItsShardsAre`; script `rules_arming_table_hides_armed_shard`.
- **Cost:** The query needs every shard of the site, as for `firmdb_rules`.
