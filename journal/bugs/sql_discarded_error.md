# A transaction committed without one of its statements

- **Found by:** the model tester for SQL.
- **How it showed:** A call committed its audit row without the breaker command. With the later lookup in an `IF`, one
  sample killed two leaders. With an expired reading, the leader ran the call again until its deadline.
- **Cause:** A run with intents evaluates expressions that an exact run might not reach: the `SET` of a row that may
  not exist, the right side of `FOUND OR`, and the arguments of a guard's `RAISE`. It cleared their errors and went on.
  But reads after the error had been cached as "not arrived" with none pending, and the expired reading stayed among
  those used. The executor took every unknown value to mean a pending read.
- **Fix:** No run clears an error. Such an error ends the run, and the program runs again without intents. A run that met
  an unknown query result or operand while no read is pending now fails, so it can neither commit nor assert.
- **Rejected:** Rolling back each cache and list with the error. Every future cache would have to take part.
- **Tests:** `sql.Positions/SpeculationTest`; scripts `sql_discarded_error_drops_write`,
  `sql_discarded_error_crashes_site`, `sql_discarded_error_spins_leader`.
- **Cost:** After such an error, all lock-free updates of the transaction read and lock their rows.
