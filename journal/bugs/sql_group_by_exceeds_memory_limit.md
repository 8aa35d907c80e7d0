# `GROUP BY` took 1 GiB despite the limit of 64 MiB

- **Found by:** the model tester for SQL.
- **How it showed:** 50,000 groups over rows with an unused 30 KB text grew the leader by 1,005 MiB before `limit_exceeded`.
- **Cause:** Each group copied the texts of its first row, and the limit was checked after the last group.
- **Fix:** Groups point into their rows, which outlive the run. A paged scan still copies, and checks the limit after each row.
- **Tests:** `sql.ResourceLimitTest.GroupsShareTheTextsOfTheirRows`, `sql.GroupingTest`; script `sql_group_by_exceeds_memory_limit`.
- **Cost:** One comparison for each row.
