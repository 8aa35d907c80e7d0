# Supersessions of minor firings filled a healthy link

- **Found by:** the model tester for links. [The deposits](rules_old_reset_overwrites_trip.md) caused it.
- **How it showed:** With one site paused and 4,000 minor firings there superseded, critical calls over another link of 4 Mbit/s failed for
  about 2 s.
- **Cause:** A deposit had the completion priority, and went to three replicas over one link.
- **Fix:** The deposits are gone. A fence travels only with the later firing's own prepares.
- **Failed attempts:** A lower priority left failures of 0.3 and 3.6 s in two runs, because priorities have no effect between sessions. With fewer copies too, 3 to 5 of about 320 critical calls failed.
- **Tests:** script `stress_deposits_fill_link`.
- **Cost:** None.
