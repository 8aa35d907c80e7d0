# A gap report named other commands than the lost ones

- **Found by:** a model tester of the connectors.
- **How it showed:** At a site with several shards, the reported range was off by the records of the other shards.
- **Cause:** Commands had the first shard's numbers, and gaps those of the merged stream.
- **Fix:** A gap has the first shard's numbers too. Those of the other shards, which have no commands, are not reported.
- **Tests:** `CommandQueueTest.GapHasTheNumbersOfTheFirstShard`, and `tests/repro/connector_gap_report_has_other_numbers.py`.
- **Cost:** None.
