# A site on older copies served, and its current files were then rejected

- **Found by:** the model tester for storage. The manual listed the serving as a limit.
- **How it showed:** A site that was started from older copies committed until a heartbeat stopped it. A peer that knew
  no lost entry logged its new run, and later stopped the current files too.
- **Cause:** A restarted site announced its run and served before it had asked anyone.
- **Fix:** Before the first leader of a run serves or sends its point, it asks its neighbors for their echoes and waits
  up to 500 ms for all of them. If a site was still misled, `firmdb node --clear-rollback` restarts the current files while
  that site stays stopped.
- **Rejected or failed:** Letting peers retract a run: nothing tracks what depends on it. Waiting without a limit: an
  isolated site could protect nothing after a power loss.
- **Tests:** `engine.SiteIdentityTest`; script `storage_current_files_rejected`.
- **Cost:** After a restart of a whole site, it serves one round trip later, or 500 ms later if a neighbor is unreachable.
