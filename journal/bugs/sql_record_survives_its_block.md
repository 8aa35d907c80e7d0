# A record kept the previous iteration's value

- **Found by:** the model tester for the clients.
- **How it showed:** A loop's inner block assigned its record only in the first iteration. The second committed a command for the first one's breaker.
- **Cause:** Entering a block reset only its scalars.
- **Fix:** If a record's first assignment may not run, entering its block marks its fields absent, and using one is an error, as in PostgreSQL.
- **Tests:** `sql.RecordTest.RecordIsUnassignedAtEachEntryOfItsBlock`; script `sql_record_survives_its_block`.
- **Cost:** A field of a record that was never assigned is an error instead of NULL. Each use of such a record's field takes one more step.
