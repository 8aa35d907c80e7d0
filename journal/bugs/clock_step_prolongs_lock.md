# A backward clock step prolonged a lock by its size

- **Found by:** the simulator, whose fix covered only steps of over a minute.
- **How it showed:** A session reset lost an abort just after all clocks had stepped back, and the intent stayed for
  as long as the step.
- **Cause:** The participant compared the attempt's recovery time, from before the step, with its clock after it.
- **Fix:** Its timer keeps the step offset of the vote. From the time that the attempt had left, it asks home every 10
  ms. It starts no recovery, because a prepare from the 200 ms after a step can refer to either clock.
- **Tests:** `participant.BackwardStepTest`.
- **Cost:** Inquiries for the votes of those 200 ms, until they are resolved.
