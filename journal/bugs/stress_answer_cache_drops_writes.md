# Minor or denied calls made a site drop every write

- **Found by:** the model testers for stress and the clients.
- **How it showed:** After 500,000 calls with a 60 s timeout that wrote nothing, an idle site answered no request that could write
  until their deadlines, at any criticality.
- **Cause:** A leader keeps each answer that has no log record, so that a late copy of its request cannot write. When that cache was
  full, it dropped new requests.
- **Fix:** `AnswerCache` evicts its oldest answers instead, and keeps one bit for each evicted id until the deadline. A client's ids
  have consecutive nonces, so 512 share a bitmap. A copy of such a request is refused with `overload`, which is true of the first
  copy too: it had no effect. New requests always run. The bitmaps are by role, so a client that scatters its ids blocks only its own role.
- **Rejected, by argument:** A bound for each criticality, and a deadline up to which unknown ids are refused: both let one role stop a
  class for a minute. A highest evicted nonce for each client: it refuses a block whose first statement comes late. Logging the refusals: it evicts other roles' outcomes.
- **Tests:** `engine.AnswerFloodTest.*`, `engine.AnswerCacheTest.*`; scripts `stress_answer_cache_drops_writes`, `client_denied_calls_block_writes`.
- **Cost:** A client that loses such an answer gets `overload` instead if 131,072 newer ones, or 16 MiB of large ones, precede its resend. After a large
  one it got no answer before.
