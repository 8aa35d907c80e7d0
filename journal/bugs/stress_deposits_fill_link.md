# Supersessions of minor firings filled a healthy link

- **Found by:** the model tester for links. [The deposits](rules_old_reset_overwrites_trip.md) caused it.
- **How it showed:** With one site paused and 4,000 minor firings there superseded, critical calls over another link of 4 Mbit/s failed for
  about 2 s.
- **Cause:** A deposit had the completion priority, and went to three replicas over one link.
- **Fix:** It has the priority of its handoff, which the later firing has raised to its own criticality, and only that of the top class goes
  to followers. **Still open:** 3 to 5 of about 320 critical calls fail, for 0.3 to 0.8 s in three runs on a loaded machine. The deposits
  are that link's first burst, which leaves before its rate is known.
- **Failed attempts:** The priority alone left failures of 0.3 and 3.6 s in two runs, because priorities have no effect between sessions.
- **Tests:** `engine.CutSupersessionTest.DepositHasTheCriticalityOfTheLaterFiring`; script `stress_deposits_fill_link`, expected to fail.
- **Cost:** On a full link, a vote can overtake the deposit. Below the top class, a failover loses it.
