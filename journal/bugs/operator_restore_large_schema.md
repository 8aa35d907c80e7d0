# A backup's definitions did not restore

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A restore failed with over 1 MiB of procedures and roles, or with 1,001 enabled rules of one key. With
  a short-year date in a single-quoted body, it never ended.
- **Cause:** It sent the definitions as new DDL, with DDL's request limit and checks, and edited rejected literals by the
  error's position. `ENABLE RULE` did not check the limit of rules per key.
- **Fix:** A restore sends the definitions themselves, in requests of up to 3 MiB, and the site compiles them as stored
  ones. The editing of literals is removed. `ENABLE RULE` checks the limit.
- **Rejected:** Splitting the script. Procedures can call each other, so it needs stubs and then changes their stored text.
- **Tests:** `interfaces.backup`, `BackupTest.RestoredDefinitionsKeepTheValueOfAShortYear`,
  `RestorableStateTest.EnablingARuleRespectsTheLimitOfRulesPerKey`; scripts `operator_restore_large_schema`,
  `operator_restore_exceeds_limits rules`, `operator_restore_loops_on_short_year`.
- **Cost:** One field in `Define`.
