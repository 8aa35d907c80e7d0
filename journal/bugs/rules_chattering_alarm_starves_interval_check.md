# A chattering alarm starves an interval check

- **Found by:** a tester of this round's fixes. The release has the bug too.
- **How it showed:** All six checks of an overload were superseded.
- **Cause:** An interval rule without a condition is neither confirmed nor protected, since [its protections delayed trips](rules_waiting_interval_check_delays_trip.md).
- **Fix:** None was attempted; the bug is open. Protection might be safe for a firing that is its rule's only open one.
- **Tests:** script `rules_chattering_alarm_starves_interval_check`, which fails.
- **Cost:** None.
