# `IN (SELECT ...)` omitted a reading whose site came from another reading table

- **Found by:** the model tester for the fixes of SQL.
- **How it showed:** `frequency q JOIN flow f ON f.site = q.site WHERE q.bus = 1 AND f.line IN (SELECT ...)` summed 500 MW instead of failing for a missing line.
- **Cause:** Each table takes its site from the other, so every order scans one. The cost chose `flow`, where a list without a site names no key.
- **Fix:** A new statement or definition is rejected if its order reads a table before the rest of a listed key is known. `is_fresh` on either table resolves that.
- **Rejected:** Reading `flow` last would omit a missing row of `frequency` instead, and change what a stored definition requires.
- **Tests:** `ListedReadingTest.ListIsRejectedIfItsTableIsReadBeforeItsSiteIsKnown`, and `tests/repro/sql_joined_key_subquery_omits_reading.py`.
- **Cost:** An upgrade step. A stored definition keeps its plan, and so the omission, until it is replaced. A join in which one history relation gives another the start of its range is not checked, because that forces the order.
