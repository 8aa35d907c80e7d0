# A record field was stored as NULL

- **Found by:** the model tester for SQL.
- **How it showed:** One branch selected an `integer` into a record and the other a `bigint`; the first stored NULL.
- **Cause:** Each pair of name and type had its own slot, and a reference used that of the last query in the text.
- **Fix:** One slot for each name. If a record's queries differ in a field, each reference converts the value to its
  own type, and fails if that would round it to an integer, if only one of the two is a number, or if the last query
  lacked the field.
- **Rejected:** A compile error, because stored procedures must still compile after an upgrade. A cast at the assignment,
  because it fails for a record that is merely reused for unrelated queries.
- **Tests:** `sql.RecordTest`; script `sql_record_field_loses_value`.
- **Cost:** A call that got NULL or an old value from such a field now gets the value or an error.
