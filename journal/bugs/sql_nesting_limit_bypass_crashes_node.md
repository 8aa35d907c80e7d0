# A statement overflowed the stack of nodes and the gateway

- **Found by:** the model testers for SQL and the gateway.
- **How it showed:** A chain of 72,000 `UNION`s with the column labels `case` and `end` passed the nesting check.
- **Cause:** The check took the labels for brackets, and counted only the longest chain between a pair. Its test found
  two more ways: a `case` that nothing closes, and one that hides a closing parenthesis, because the heights of groups
  were added only when they closed.
- **Fix:** Set operations and joins count for the enclosing parentheses, a closing parenthesis closes every `CASE`
  inside it, and the end of the text closes all groups.
- **Rejected:** Recognizing a label by the token after it, which needs a list of the grammar's clauses.
- **Tests:** `sql.NestingTest.*`; scripts `sql_nesting_limit_bypass_crashes_node`, `gateway_deep_statement_crashes`.
- **Cost:** None.
