# An escalation probe aborted its own rule's child

- **Found by:** the model tester for the leads.
- **How it showed:** A first stage always aborted with `conflict`.
- **Cause:** That of [rules_probes_abort_second_trip](rules_probes_abort_second_trip.md).
- **Fix:** The same.
- **Tests:** `engine.LastingOverloadTest.EscalationProbesDoNotAbortTheirOwnChild`; script `rules_escalation_probe_aborts_own_child`.
- **Cost:** A check that reads its child's undecided write cannot raise that child until it is decided.
