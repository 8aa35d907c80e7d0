# Probes aborted another rule's trip

- **Found by:** the model tester for rules.
- **How it showed:** Without a fault, no attempt of a trip committed in 5 s.
- **Cause:** A probe read at its rule's criticality, which aborted less critical undecided writes at each sample.
- **Fix:** A probe's header names it as its own parent, and such a request preempts nothing. It keeps its criticality in the queues. The message format is unchanged, and a site of version 7 behaves as before.
- **Rejected:** Reads of predicted children fail at any conflict, and criticality 0 starves probes in a storm.
- **Tests:** `engine.LastingOverloadTest.ProbesAbortNoLessCriticalTrip`; script `rules_probes_abort_second_trip`.
- **Cost:** A probe waits for an undecided write.
