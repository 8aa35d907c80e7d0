# After a restore, an actuator missed commands without a gap

- **Found by:** a model's review of the manual, which listed it as a limit.
- **How it showed:** A cursor was created anew at the end of the restored stream, so a command from before the backup
  never arrived.
- **Cause:** A backup has no cursors or streams.
- **Fix:** At a restored site, a cursor reports a gap of one record until its first acknowledgement. The site stores
  nothing new for that.
- **Rejected:** Saving the cursors misses those that were created after the backup, and all old backups. Starting at
  the origin would replay every restored row as a command.
- **Tests:** `engine.RestoredCursorTest`; script `operator_restore_loses_cursor`.
- **Cost:** A cursor that is really new also starts with a gap at a restored site, however late it is created.
