# A join on the time reached the read limit at 2,048 sensor pairs

- **Found by:** the model tester for the fixes of signals. It was a regression of an unreleased fix.
- **How it showed:** A join of one frame of 3,000 sensor pairs failed with "statement reads more than 4096 keys and key ranges".
- **Cause:** The search for the first relation's required frames reads a range of each joined sensor, and the join then requested each frame of that range again.
- **Fix:** `LookupReader` answers a frame of one sensor from the range that it has read. A frame that the range lacks is still requested.
- **Tests:** `NamedFrameTest.JoinOnTheTimeReadsEachSensorOnce`, and `tests/repro/signals_frame_join_halves_key_limit.py`.
- **Cost:** An index of the range's samples for each joined sensor. A join that selects a range of keys for each row still reads that range twice.
