# A noisy alarm superseded every attempt of a trip

- **Found by:** the model tester for rules.
- **How it showed:** All 125 attempts of a trip aborted in 5 s. The same happened with the threshold in the check, and with an idle critical check in place of the alarm.
- **Cause:** Any first firing, and any more critical repeat, aborted an earlier firing whose condition still held.
- **Fix:** If each later sample has satisfied the earlier firing's condition, the later one starts beside it. Without a condition, the firing that replaces a superseded one is protected from equally critical rules for at most 1 s. A repeat whose probe would write nothing aborts no firing of an open episode.
- **Rejected:** Protection until the deadline lets a hanging check refuse a trip for that long. Raising a repeat's fences only in its prepares needs fences at the sensor's own site, where a probe changes no protocol.
- **Tests:** `engine.Pairs/RulePairTest.*`; script `rules_noisy_alarm_supersedes_trip`.
- **Cost:** A slow first stage can commit after the second stage of the same overload. A hanging replacement delays an equally critical trip by up to 1 s. A more critical rule that keeps starting episodes can still abort each attempt of a rule without a condition.
