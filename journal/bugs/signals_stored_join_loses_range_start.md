# A stored join read a whole history after the upgrade

- **Found by:** the model tester for the fixes of SQL. It was a regression of an unreleased fix.
- **How it showed:** A procedure that 58365e87 ran failed with `limit_exceeded` from 20,000 samples on, and was rejected as a new definition.
- **Cause:** `IN (SELECT ...)` now names keys, so each of two history relations had to follow the other: one for its key, and one for the start of its range. The planner weighed both alike.
- **Fix:** A missing start outweighs all omitted keys.
- **Tests:** `sql.StoredQueryTest.StartOfARangeOutranksTheKeysOfAList`, and the script.
