# A sum left out a named reading that was missing

- **Found by:** the model testers for SQL and for rules.
- **How it showed:** Queries committed without a sensor that had never reported, although they gave its full key:
  `line = floor(n / 10)`, `line = 20 OR line > 15`, `line = 20 OR mw > 900`, and `f.line IN (c.first, c.second)` in a join.
- **Cause:** Only a point read was checked, and each of these became a range. The key column was cast for the comparison;
  the point was merged into a range or dropped for an unrestricted alternative; the join order saw only equalities, and
  only as a cost.
- **Fix:** On a reading table, an equality with any number type is a key, converted exactly when it is evaluated. A named
  key inside a range stays in the plan, and must be among the range's rows. The join order puts a reading after the
  tables that give its key in any alternative, before it compares costs.
- **Also found:** A join checked a missing reading only for the first row with the same plan, although the key filter
  can depend on the row. It now checks it for each row. A key in the `WHERE` clause of a `LEFT JOIN` named nothing; such a
  join is now planned as the inner join that it equals. The tester who verified that found `IS NOT NULL`, `IS TRUE` and
  optional filters left out (script `sql_left_join_optional_filter_omits_reading`). The first two now make an inner join too,
  and an optional filter on a key is repeated in `ON`.
- **Failed attempt:** Naming the key of `choice = 0 OR line = choice` made such optional filters fail for "all lines" (script
  `sql_wildcard_alternative_requires_reading`). In an `OR` that scans, a key is now NULL while a
  condition without columns makes it irrelevant.
- **Tests:** `sql.NamedReadingTest`; scripts `sql_join_omits_missing_reading`, `sql_named_reading_not_required`,
  `rules_missing_reading_omitted`.
- **Cost:** These queries now fail with `stale_reading`. A missing key inside a range takes one more round of reads.
