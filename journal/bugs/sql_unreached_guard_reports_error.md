# A call reported the error of a statement that it never reaches

- **Found by:** the model tester for SQL.
- **How it showed:** With an unknown account and too small a reserve, the `CHECK` violation was reported instead of the earlier `RAISE`.
- **Cause:** A vote and a validation reported the first guard that certainly failed, although an earlier one was undecided or at another site.
- **Fix:** A vote rejects only if all earlier guards are at its site and certainly hold. Otherwise the validation decides, in program order.
- **Rejected:** Running again with exact reads, which would lock a hot row for each failed guard.
- **Tests:** `engine.GuardOrderTest`; script `sql_unreached_guard_reports_error`.
- **Cost:** A failure that follows a guard at another site is reported one round trip later.
