# A small COPY with an oversized row was half applied

- **Found by:** The model tester for SQL and the clients.
- **How it showed:** Of three rows with a column list, the last over 64 KiB, two were committed.
- **Cause:** Only complete rows had their size checked beforehand, and a batch that exceeds a limit is split.
- **Fix:** The check covers rows of some columns too.
- **Tests:** `CopyTest.RejectsAnOversizedRowOfSomeColumnsBeforeItLoadsAny`; the script of this name.
- **After an independent test:** the check omitted the defaults of the other columns. It counts the constant ones now (script
  `gateway_copy_with_default_half_applied`).
- **A wide COPY:** The tester also split one of 62,000 values and 786 kB. At first only the manual was changed, and the script lost that case.
  Its rows fit a transaction, but the 420 kB of `$n` in its INSERT counted toward the 1 MiB of a request. A statement's text now counts separately.
  Parameters are encoded like stored rows, so every input whose rows a transaction may write is one request
  (`CopyTest.WideInputWithinTheLimitsOfATransactionIsAtomic`). A refusal would have broken loads that the release accepts.
- **At a site's memory limit:** The model tester for the clients saw two rows split, because that limit has the same reason. A limit of a site or of one
  row splits nothing now (`CopyTest.IsNotSplitAtALimitThatItsPartsWouldExceedToo`; script `gateway_copy_half_applied_at_memory_limit`).
  Never splitting was rejected: the release loads 600 rows whose rule triggers a child for each.
- **Cost:** A request can have 2 MiB. For a row that only its defaults or rules make too large, the error names the lines of its batch.
