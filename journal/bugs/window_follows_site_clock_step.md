# A step of the site's clock distorted slopes and integrals

- **Found by:** the audit.
- **How it showed:** While a site's clocks were 50 ms behind its sensor's, a slope differed from that of the samples' times.
- **Cause:** A window used the samples' steady times, which jump when only the site's clock steps.
- **Fix:** A window advances by the difference of the time columns. Only if that is not positive, as after a leap second, it uses the difference of the steady times.
- **Failed attempts and rejected fixes:** Restarting a window when its time column steps back would blind a thermal window for its whole length at each leap second.
- **Tests:** `engine.ExactInputTest.WindowFollowsItsSamplesWhileTheSitesClockIsBehind`.
- **Cost:** 24 bytes for each window of a sensor.
