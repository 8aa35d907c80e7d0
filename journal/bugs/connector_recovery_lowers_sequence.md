# After a recovery, devices ignored every trip

- **Found by:** the model tester for connectors.
- **How it showed:** Half of the recoveries lowered `sequence`.
- **Cause:** A successor drew random stream origins.
- **Fix:** Its origins are 3 * 2^61 + generation * 2^50 + 49 random bits, which exceeds every earlier origin.
- **Tests:** `engine.RecoveryReportTest.SequenceNumbersRiseWithEachRecovery`; script `connector_recovery_lowers_sequence`.
- **Cost:** The numbers stop rising after 2,047 recoveries of a cluster.
