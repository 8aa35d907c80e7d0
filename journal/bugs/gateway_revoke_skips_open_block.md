# REVOKE did not bind an open block

- **Found by:** the model tester for the gateway.
- **How it showed:** A block that had run `SELECT 1` read and overwrote a table for up to 60 s after `REVOKE ALL`.
  After `DROP ROLE` its next statement got no answer.
- **Cause:** The block kept the role of its first statement's catalog, and a request whose role had no name was taken
  for another role's.
- **Fix:** Each statement uses the role of the newest catalog; object ids are stable, so the block keeps its own
  catalog for everything else. The connection of a dropped role gets `permission_denied`.
- **Tests:** `engine.WithdrawnRightsTest.RevokeBindsAnOpenBlock` and `DroppedRoleIsDeniedInItsOpenBlock`; script
  `gateway_revoke_skips_open_block`.
- **Cost:** None.
