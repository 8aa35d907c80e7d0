# A list of frames left out a lost one

- **Found by:** the model tester for signals.
- **How it showed:** `sampled_at = ANY (...)` and `IN (SELECT ...)` committed 1,500 MW instead of 2,000.
- **Cause:** Only a disjunction of plain equalities named frames. Anything else was a filter.
- **Fix:** Every time that a filter equates with the column is required of each sensor for which the filter's conditions on key
  and time hold. That also covers `(id, at) IN (...)` and an `OR` with a range. A late frame is awaited.
- **Tests:** `NamedFrameTest`. `tests/repro/signals_frame_list_omits_lost_frame.py`.
- **Cost:** These forms still need a lower bound, and read that range.
