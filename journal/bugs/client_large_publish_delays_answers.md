# A large publication delayed the client's answers

- **Found by:** the model tester for the clients.
- **How it showed:** After a publication of 1,000,000 rows, a call with a 50 ms timeout took up to a second.
- **Cause:** The I/O thread encoded and queued all rows in one step. Growing its table of sensors, and failing all rows at their
  expiry, were single steps too.
- **Fix:** A poll routes 8,192 rows of each table and fails as many for each expired request. Later publications of that table
  wait, which keeps each sensor's order. The table of sensors has 64 parts that grow separately.
- **Tests:** `client.RequestTest.HugePublication*` and `CloseReportsAPublicationThatIsPartlyRouted`; script
  `client_large_publish_delays_answers`.
- **Cost:** None measured.
