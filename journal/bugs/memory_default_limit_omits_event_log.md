# The default memory limit omitted the event log

- **Found by:** the model tester for the operator's tools, by reading the code
- **How it showed:** With `event_log_criticality`, up to `event_retention_bytes` were in no budget. This was not run.
- **Cause:** The formula predates the event log.
- **Fix:** It subtracts that size if the log is on.
- **Tests:** `AvailableMemoryTest`.
- **Cost:** 21 MiB less for rows by default.
