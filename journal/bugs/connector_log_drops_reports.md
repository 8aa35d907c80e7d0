# The log lost most reports of a burst

- **Found by:** the model tester for connectors.
- **How it showed:** Of 1,000 expired commands, about 90 reached a log on a stream socket. The cursor passed all.
- **Cause:** `report_event` drops a line that would block, and a report counted as finished when the broker had answered.
- **Fix:** The function says whether it wrote. The queue keeps the other lines, tries them again with each event and every 20 ms, and the
  cursor stays before the first of them.
- **Failed attempts:** A writer thread was rejected: it could not be joined while the log blocks.
- **Tests:** `CommandQueueTest.CursorWaitsUntilTheLogHasEachReport`, and `tests/repro/connector_log_drops_reports.py`.
- **Cost:** A blocked log holds the cursor back, but no command. Beyond 65,536 waiting lines, reports go only to the topic, and an error is
  counted.
