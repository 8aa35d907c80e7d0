# An episode outlived its cause, and its rule stayed silent

- **Found by:** the model testers for the docs and the rules.
- **How it showed:** Two cases fired nothing. A new overload came after a sensor's long silence. A rule was replaced from `ON UPDATE` to
  `ON DELETE`, or back.
- **Cause:** Only a sample that failed the condition ended an episode.
- **Fix:** An event has the time of the sensor's last data. An episode ends if that expired over 60 s ago, not counting clock steps and
  the site's downtime. It also ends if it started on the other side of that time than the rule's event implies.
- **Not chosen:** Ending an episode at each expiry would shed load twice after a few lost samples.
- **Tests:** `engine.EpisodeBoundaryTest`.
- **Cost:** A sensor that stays expired for over 60 s between samples starts an episode with each one.
