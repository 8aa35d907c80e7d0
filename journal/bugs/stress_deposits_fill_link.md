# Supersessions of minor firings filled a healthy link

- **Found by:** the model tester for links. [The deposits](rules_old_reset_overwrites_trip.md) caused it.
- **How it showed:** With one site paused and 4,000 minor firings there superseded, critical calls over another link of 4 Mbit/s failed for
  about 2 s.
- **Cause:** A deposit had the completion priority.
- **Fix:** It has the priority of its handoff, which the later firing has raised to its own criticality.
- **Tests:** `engine.CutSupersessionTest.DepositHasTheCriticalityOfTheLaterFiring`; script `stress_deposits_fill_link`.
- **Cost:** On a full link, a vote can overtake the deposit.
