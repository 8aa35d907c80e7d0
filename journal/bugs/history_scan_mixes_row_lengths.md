# The rows of a scan differed in length

- **Found by:** the model tester for transaction histories.
- **How it showed:** After `ADD COLUMN`, 512 rows of Python's `scan_table` had three values, and the rest four.
- **Cause:** Each page has the columns of its site's present catalog.
- **Fix:** Every row is cut to the length of the first. A shorter row, from a site that lacks the new column, fails the scan with
  `catalog_changed`. `COPY TO` already selects its columns by one catalog.
- **Tests:** `interfaces.alter_table`. `tests/repro/history_scan_mixes_row_lengths.py`.
- **Cost:** None.
