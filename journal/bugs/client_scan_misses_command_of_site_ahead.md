# A scan missed a command of a followed site whose clock was ahead

- **Found by:** The model tester of the fix of [the lost command](client_subscribe_then_read_loses_command.md)
- **How it showed:** The followed site was cut off from the other sites and 1 s ahead. A command was neither in the
  scan nor in the stream.
- **Cause:** Home ignored a client's timestamp that was over 204 ms ahead of its clock, and scanned at an earlier one.
- **Fix:** The scan takes the client's timestamp, so it fails with `invalid_request` if home cannot follow it. A
  client forgets that timestamp when its site is erased or restored.
- **Rejected:** Refusing or deferring transactions too; this was not built. One followed site with a wrong clock would
  then stop all of that client's transactions, including its trips at healthy sites.
- **Tests:** `ClientCatalogTest.ScanFailsIfHomeCannotFollowTheClockOfASubscription`, and
  `tests/repro/client_scan_misses_command_of_site_ahead.py`. For a query the bug is open:
  `client_subscription_after_forward_step` showed it in 1 of 5 runs.
- **Cost:** Such a client's scans fail until its home's clock has caught up.
