# An optional validation used up a cascade's time

- **Found by:** The model tester of the fix of [the clock lead](rules_fences_accumulate_clock_lead.md), whose
  regression it was
- **How it showed:** On an idle cluster, the third of three chained updates of criticality 14 was refused with
  `deadline_missed` in 12 of 12 firings.
- **Cause:** An attempt with time to spare chose a validation over a bound for fences, but its descendants share its
  deadline.
- **Fix:** An attempt with children never chooses the validation.
- **Rejected:** Never choosing it, which lets every fenced minor firing advance a clock.
- **Tests:** `FenceTest.MinorFiringDoesNotSpendTheTimeOfItsChildrenOnAValidation`, and
  `tests/repro/rules_validation_delays_cascade.py`.
- **Cost:** A fence that meets such an attempt can make its site's clock lead by 150 ms.
