# A client missed its own sample at another site

- **Found by:** the model tester for clients.
- **How it showed:** For about 20 ms after a change of leader, queries returned the previous sample.
- **Cause:** A new leader's timestamps lead the clock. Only a sharded site returned its clock with the acknowledgement, and the
  client used only its home site's.
- **Fix:** Every site returns it, and the client orders its later transactions after it.
- **Tests:** `SessionOrderTest`. `tests/repro/client_own_sample_missed_at_other_site.py`.
- **Cost:** None: the field existed.
