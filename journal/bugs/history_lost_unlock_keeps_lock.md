# A rollback during a short cut left its locks until the deadline

- **Found by:** The model tester for the core.
- **How it showed:** A block that ended during a cut of 0.6 s kept its lock at another site long after the repair.
- **Cause:** `Unlock` is sent once, and lived for 200 ms.
- **Fix:** It lives until the deadline, as the request for the lock does. If the session itself ends, the lock still
  stays until the deadline or until higher-ranked work takes it.
- **Tests:** `LostUnlockTest`; the script of this name.
- **Cost:** More messages wait for a site that is cut off.
