# A reader of a frame was not serializable with a `DELETE` of its sensor

- **Found by:** the model tester for signals.
- **How it showed:** A trip that had read a frame, and a retirement that had seen the breaker closed, both committed.
- **Cause:** A closed range was not validated, because history only grows. But a retirement makes it unreadable. The site also
  skipped such sensors when it validated a key range.
- **Fix:** Every history read is validated. In a closed range, a later sample is no change, but a retirement is.
- **Rejected:** Ordering a `DELETE` after the deadlines of earlier readers needs state that survives a failover, and delays it by
  up to a minute.
- **Tests:** `HistoryTest.RetirementAbortsAWriterThatHasReadAClosedFrame`. `ClosedRangeNeedsNoValidation` asserted the faulty
  shortcut; its successor requires exactly one validation and no restart.
  `tests/repro/signals_closed_frame_survives_retirement.py`.
- **Cost:** A writer whose only remote reads are closed ranges takes one more round trip. A leader of version 7 still accepts the
  retirement.
