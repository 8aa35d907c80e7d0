# After a recovery, a sum omits a sensor that its source does not know

- **Found by:** the model that fixed [the omission of all sensors](operator_recovery_omits_readings.md).
- **How it showed:** A sensor that first reported after the backup is left out until it reports again. With `--from empty`, or
  a backup before format 4, that holds for every sensor, and the report warns.
- **Cause:** Only a sensor's own shard knows its key.
- **Not fixed:** Failing every range scan for `valid_for` after the admission would cover the sensors that are alive, but not a
  dead one, and would stop each check for that long although all sensors have reported. It was not built.
- **Tests:** Script `operator_recovery_omits_later_sensor`, which is expected to fail.
