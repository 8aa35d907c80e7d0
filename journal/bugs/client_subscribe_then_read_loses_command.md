# A command was neither in a new subscription nor in the rows read after it

- **Found by:** The model tester for SQL and clients
- **How it showed:** A client with home 0 followed the manual: it subscribed to site 1, and then read the present
  rows. Just after a handover at site 1, a confirmed command was in neither, and no gap was reported. 825fe29 has it
  too.
- **Cause:** A new leader's timestamps start up to 100 ms ahead, and the client's home had not heard its clock yet.
  The client ordered its reads only after its own commits.
- **Fix:** Each stream batch has the site's clock. The client sends the largest timestamp that it has seen with each
  transaction and scan, so a read includes everything before the subscription's position. A home still ignores a
  timestamp that is over 204 ms ahead of its own clock.
- **Rejected:** The first versions of the test passed without the fix: an idle site's timestamp ceiling is in the
  past, so its next leader does not start ahead.
- **Tests:** `SubscriptionOrderTest`, for a query and a scan, and
  `tests/repro/client_subscribe_then_read_loses_command.py`.
- **Cost:** A timestamp in `StreamBatch` and in `Scan`.

## After a forward clock step

A home cannot trust a client's timestamp that is over 204 ms ahead, since a wrong one would move every site's clock for good. It ignored that timestamp until a
heartbeat confirmed it, and a query missed the commit meanwhile (`client_subscription_after_forward_step.py`).

| Option | Verdict |
|---|---|
| The request waits for the heartbeat, and is refused at its deadline | Not built. If the stepped site is then cut off, the client could commit nothing, not even a local trip, for as long as the step. |
| The site that is read raises the read's timestamp | Not built. A program would see rows of two timestamps before the validation. |
| The `Read` carries the timestamp, and a site that can confirm it restarts the attempt | Chosen. It costs one round trip after a step, a byte for each `Read`, and nothing for local work. |

A third site can have the commit and not yet the client's slightly later timestamp. It restarts the attempt if its own clock is over 200 ms ahead of the snapshot, and within 1 s
of the client's timestamp. `SteppedSubscriptionTest` covers the three cases.

An independent test then found two more at a third site (`client_subscription_with_clock_ahead.py`):

- **The clock stays ahead.** Sites adopt a timestamp offset only from 375 ms, so a lead of 204 to 375 ms never becomes acceptable. Home's snapshot follows the heartbeats, and is then only milliseconds
  behind the commit. A site whose clock leads its site time now restarts the attempt at any gap. Accepting a client's lead of 375 ms was rejected: one more tick adopts an offset, so a client could advance the clocks without bound.
- **The read waits for the commit.** Only home repeated the test after a wait. The first fix alone therefore still failed one of eight runs.

With both fixes, 12 runs at leads of 250 to 370 ms had no miss. A busy site's own ticks can restart a query until the next heartbeat, and most scans fail while such a lead lasts.
