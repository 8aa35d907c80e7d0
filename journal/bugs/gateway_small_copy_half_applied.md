# A small COPY with an oversized row was half applied

- **Found by:** The model tester for SQL and the clients.
- **How it showed:** Of three rows with a column list, the last over 64 KiB, two were committed.
- **Cause:** Only complete rows had their size checked beforehand, and a batch that exceeds a limit is split.
- **Fix:** The check covers rows of some columns too. The tester also split a COPY of 62,000 values and 786 kB. That
  is 1.2 MiB as a transaction counts it, which the manual now states.
- **Tests:** `CopyTest.RejectsAnOversizedRowOfSomeColumnsBeforeItLoadsAny`; the script of this name.
- **After an independent test:** the check omitted the defaults of the other columns. It counts the constant ones now (script
  `gateway_copy_with_default_half_applied`).
- **Cost:** None.
