# A corrected site rejected the samples of a publisher whose clock was still ahead

- **Found by:** The model tester for the clock fixes.
- **How it showed:** All clocks but the publisher's were corrected by an hour, and the site was cut off. It rejected 20 of 20 correct samples, and nothing tripped.
- **Cause:** Without neighbors, the site took its own clock before the step as the second witness against itself, for the size of the step.
  A sole site did so without a limit.
- **Fix:** The neighbors' last reports count however old they are: if they agreed with the new time, the earlier clock is no witness. If
  nothing has confirmed the step, that witness rejects samples for only 5 s. It still admits those that are stamped in the site's future.
- **Invariant:** From 5 s after its step, a site that hears no neighbor accepts every sample that is fresh by its own clock, with that age.
- **Tests:** `WrongClockTest.CorrectionThatTheNeighborsHaveConfirmedIsNoWitness` and `IsolatedSiteAcceptsSamplesOfBothClocksSoonAfterItsStep`;
  the script of this name, and the variant `sole` of `clock_correct_site_rejects_correct_samples`.
- **Cost:** After those 5 s, an isolated site whose step was wrong uses a sample that is late by just that step. It has the same input as the
  corrected site, and that takes two faults instead of one. The tester's two leads on samples are [of the same kind](clock_limits.md).
