# A delayed sample from before a leap second replaces a newer one (open)

- **Found by:** the model tester that followed the known leads.
- **How it showed:** All clocks stepped back by 1 s. A sample from just before the step arrived 1.05 s late, replaced a newer one, and tripped the line.
- **Why no fix exists:** Let the step occur at time T. The sample is stamped T and arrives when all clocks read T + 50 ms. A sample that the same sensor takes when its clock
  reads T again, and that is published 50 ms later, has the same bytes and arrives at the same instant. The first must be ignored and the second must trip. The sample is not
  ahead of site time, so the suggested test for that does not see it. This is the first row of the [clock limits](clock_limits.md).
- **Rejected:** Ignoring every sample of the repeated interval. That leaves all sites without protection for a second at each leap second, and for hours after a correction of
  hours, to prevent a fault that needs a delay of that size too. It was built earlier, and failed `HoldOffClockTest`.
- **Tests:** script `signals_leap_second_revives_old_sample`, an expected failure.
