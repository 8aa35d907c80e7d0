# A join on the time required only the second table's frames

- **Found by:** the model tester for signals.
- **How it showed:** With a NaN in the first stream, the largest angle difference was 10 degrees instead of 50.
- **Cause:** The first relation is read as a range, which omits gaps, and only its times were required of the second.
- **Fix:** Each sensor of the first relation must also have the times that the others have in that range. A relation whose frames
  another table names follows that table, even if it has a range of its own.
- **Tests:** `NamedFrameTest.JoinOnTheTimeRequiresTheFramesOfBothSides`. `tests/repro/signals_join_order_omits_frame.py`.
- **Cost:** One more range read of each later relation, and one more round trip. Without an upper bound, the first relation is not
  awaited beyond its latest sample: a stream that is always ahead would never let the query end.
