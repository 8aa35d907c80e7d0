# A hold-off let one child commit in each firing

- **Found by:** The model tester for the core.
- **How it showed:** A check opened 12 distant feeders in parallel children. Each firing committed one, and the last opened after 5.4 s.
- **Cause:** Every child read and wrote the hold-off. One won, and the others lacked the time for a second run. A retry starts the hold-off again, so they
  conflicted again.
- **Fix:** The children of one firing write the same row, and each has the same effects whether or not a sibling precedes it. So the validation of a hold-off
  passes, without a wait, if every write that may precede it since its read stores the row that it stores itself. That changes no format.
- **Rejected:** An intent with `greatest` and a validation of the owner column helps only a retry, and the applier has no such intent for times.
- **Tests:** `ChildTimingTest.ChildrenOfOneFiringDoNotCompeteForTheirHoldOff`, at three round trips and three child counts, and the script.
- **Cost:** None.
