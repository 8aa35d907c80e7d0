# A critical sample waited for a minor firing of its sensor

- **Found by:** the model testers for the rules and the core.
- **How it showed:** A firing of criticality 8 waited for a block of 10, and samples of criticality 15 shed nothing
  for 1.9 s. With two rules, the second rule's trip was refused.
- **Cause:** A sample that `until_committed` skipped was not evaluated. Where a later firing did raise the earlier
  one, a prepared attempt kept its rank, a waiting read learned it only at the next resend, and the background queue
  never did.
- **Fix:** A skipped sample raises its rule's open firing, and those that it waits for. A raised attempt resends its
  reads at once. A prepared one restarts, without using the budget, once its votes are overdue. The background queue
  uses the raised criticality; no test covers that.
  If the rule's procedure declares criticalities, and a running child has less than their maximum, the sample also runs as a
  probe, and raises the firing to the criticality of the probe's unwritten children.
- **Rejected:** Restarting at once, which would delay a healthy attempt by a round trip.
- **Tests:** `engine.Writes/EscalationTest.*`; scripts `rules_escalation_waits_for_minor_firing`,
  `rules_prepared_firing_keeps_low_criticality`.
- **Cost:** The rule's arguments are evaluated for each sample while a firing is open. The raised firing keeps its
  arguments and its deadline. An episode has at most one such probe at a time.
