# A stored join of three history relations lost the start of its range

- **Found by:** the model tester for the fixes of SQL. It was a regression of an unreleased fix.
- **How it showed:** With `a.at >= start AND reference.at = a.at AND other.at = reference.at`, a stored procedure read a whole history after the upgrade, and failed with `limit_exceeded`.
- **Cause:** The cost of an order requires all tables of a relation's time conditions before it, though one can give the start. No order of a chain satisfies that, so the estimate chose one without a start.
- **Fix:** If the chosen order leaves ranges without a start, and that of cluster version 7 leaves fewer, the planner uses the latter. Every other plan is unchanged.
- **Tests:** `StoredQueryTest.ChainOfJoinsOnTheTimeStartsAtTheRange`, and `tests/repro/signals_stored_chain_join_loses_range_start.py`.
- **Cost:** A second search for an order when such a join is compiled. As a new statement, this chain is still rejected, because it would omit a missing frame; the changelog has the upgrade step.
