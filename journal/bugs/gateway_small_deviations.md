# Four small deviations from PostgreSQL

- **Found by:** the model tester for the gateway.
- **How it showed:** `ALTER ROLE ... NOSUPERUSER` reset `max_criticality`; an assignment in `DO` cast text in UTC;
  `attnotnull = 't'` matched nothing; `DEALLOCATE` failed among other statements.
- **Cause:** The option always set the ceiling; only text with the word timestamp was checked; SQLite got the string
  untyped; only a single statement was offered to the gateway.
- **Fix:** The ceiling changes only with the attribute; every `DO` is checked; boolean strings are parsed; the session
  offers each unknown statement to its front end.
- **Tests:** `interfaces.driver_values`, `engine.WithdrawnRightsTest.RestatingAnAttributeKeepsMaxCriticality`; script
  `gateway_small_deviations`.
- **Cost:** Outside UTC, the session compiles each `DO` block too.
