# Skipped firings had no outcome

- **Found by:** the model that wrote the skipping, which had made it an assumption of P4.
- **How it showed:** 3,300 sensors exceeded 30 thresholds for one sample. 5,272 of the 99,000 firings were logged, and the rest only counted.
- **Cause:** An outcome needed a whole firing, which is what a storm cannot afford.
- **Fix:** A sample's skipped firings of one procedure and criticality share a `refused` outcome, whose message names each rule. It shares
  the sample's log entry, so it survives a failover if the sample does. The leader keeps a hash for each such sensor, and adds no outcome while the same rules stay skipped.
- **Rejected, by argument:**
  - One outcome for all procedures. A role sees outcomes by procedure.
  - Letting a skip open the episode, as another refusal does. A `once` rule would then never act, and flapping sensors would log two episode records for each rule.
  - An outcome for each rule. 495,000 a second would evict the critical outcomes within a fraction of a second.
- **Regression:** The shared outcome first had no arguments, which crashed the subscriber of `firmdb-bench`.
- **Tests:** `engine.FiringStormTest.EachFiring*`; script `stress_storm_skips_transient_firings`, which now also finds each firing in the outcome stream.
- **Cost:** A `once` rule can have such refusals before its one firing of an episode. The shared outcome has only its first rule's arguments.
