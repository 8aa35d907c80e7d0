# A waiting interval check delayed a trip for seconds

- **Found by:** a tester of this round's fixes. The release does not have the bug.
- **How it showed:** A trip with a deadline of 300 ms was refused for up to 4.1 s.
- **Cause:** Each repeat of the check counted as the replacement of a superseded firing, and their protections overlapped.
- **Fix:** An interval rule's firings are not protected from other rules.
- **Tests:** `engine.Phases/HangingIntervalTest.*`; script `rules_waiting_interval_check_delays_trip`.
- **Cost:** As in the release, an equally critical rule that keeps starting episodes can abort each attempt of an interval rule without a condition.
