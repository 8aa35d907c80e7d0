# COPY ignored the deadline while its home was silent

- **Found by:** the model tester for the gateway.
- **How it showed:** It failed after 4 s with a deadline of 500 ms.
- **Cause:** Its catalog requests had no timeout of their own.
- **Fix:** They get the time left until the deadline.
- **Tests:** `cluster.SessionDeadlineTest.LaterStatementOfABlockGetsNoNewCatalogTimeout`; script
  `gateway_copy_ignores_deadline`.
- **Cost:** None.
