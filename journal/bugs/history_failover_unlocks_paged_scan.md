# A failover unlocked the later pages of a block's scan

- **Found by:** the model tester for histories.
- **How it showed:** A sum over 200,000 rows was one that no committed state has.
- **Cause:** Only a range's first page took a lock, so a new leader served the others unlocked, each at its own timestamp.
- **Fix:** Each page locks its remaining range. The statement's lock check then validates the pages of earlier terms.
- **Rejected:** With the first page's term for all pages, home would see one term and send no check.
- **Tests:** `engine.LockLifetimeTest.PagesOfANewLeaderAreLocked`; script `history_failover_unlocks_paged_scan`.
- **Cost:** A lookup for each page.
