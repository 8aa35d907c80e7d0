# Text in a record field was used as an array, and crashed the leader

- **Found by:** the model tester for SQL.
- **How it showed:** One branch selected `''` into a field, and another an array. A `DO` block of any role ended two of three replicas.
- **Cause:** Text and all array types have one datum kind, which was all that a field's check compared.
- **Fix:** A reference to an array field that another query assigns another type casts its value, which also makes `float8[]` a canonical `bigint[]`.
- **Rejected:** An error in the compiler would refuse stored procedures, and those that mix `int[]` and `bigint[]`.
- **Tests:** `sql.RecordTest.ArrayFieldConvertsOrRejectsTheValueOfAnotherType`; script `sql_record_text_as_array_crashes_site`.
- **Cost:** Each reference to such a field parses the array.
