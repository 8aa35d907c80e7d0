# A role could read the outcomes of a dropped procedure

- **Found by:** the model tester for the clients.
- **How it showed:** `EXECUTE` on a new procedure showed the arguments of an earlier one of the same name.
- **Cause:** An outcome names its procedure only by name.
- **Fix:** When a leader adopts a catalog, it logs a `ProcedureRecord` for each name whose id has changed. Outcomes
  before that record are not the new procedure's. A call of the old procedure that is still running then counts as
  one of the new.
- **Rejected:** The procedure's id in each outcome: that changes a stored and public struct.
- **Tests:** `engine.ClientCatalogTest.GrantShowsNoOutcomeOfAnEarlierProcedureOfTheSameName`; script
  `client_outcomes_of_dropped_procedure`.
- **Cost:** One record and snapshot item for each procedure name at each site.
