# The breaker-failure example tripped on a late feed

- **Found by:** the model tester for signals.
- **How it showed:** With samples 200 ms late, the backup breakers opened although the fault had cleared after 60 ms.
- **Cause:** Its step ran by the site's clock, and read the newest sample that had arrived.
- **Fix:** The trip stores the time of the check, and a rule judges the first sample from that time on. A step reports a line that sends none. `schemes_test.py` expected
  the backup trip from the fault's first sample alone, which is this bug, so it now expects none until the later sample.
- **Failed attempts and rejected fixes:** A step that schedules itself again until the sample arrives adds its interval to the trip time. A frame needs a delay that is a
  multiple of the sample period.
- **Tests:** `engine.ExactInputTest.BreakerFailureSchemeJudgesALateFeedByItsSampleTimes`; script `signals_late_feed_opens_backup_breaker`.
- **Cost:** One lookup for each sample. A silent sensor no longer opens the backup breakers.
