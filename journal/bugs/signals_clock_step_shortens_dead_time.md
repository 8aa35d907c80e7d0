# A forward clock step ran a delayed step early

- **Found by:** the model tester that followed the known leads.
- **How it showed:** A dead time of 20 s lasted 1 to 7 s after a step of 19 s.
- **Cause:** Steps were due in steady time, which includes forward steps.
- **Fix:** A step stores its site's sum of forward steps, and is due in step-free time, like a hold-off. Its event time and deadline move along. A handoff subtracts the
  sender's steps since then, and a receiver adds its own last step if the sender's time shows that the sender has not made it.
- **Failed attempts and rejected fixes:** Converting every handoff by the difference of the two clocks would add each message's delay to the step.
  Moving the times only in the leader's memory left the old deadline in the outcome, which the simulator reported as a commit after it. A `StepDelayRecord` now moves them.
- **Tests:** `engine.Sites/StepClockTest`, for a step of either site before and after the handoff; script `signals_clock_step_shortens_dead_time`.
- **Cost:** A suspension of all of a site's machines postpones its steps. A step that is scheduled from a sample while the site's clock is ahead of the sensor's is still
  early by that much, because the sample only looks late.
