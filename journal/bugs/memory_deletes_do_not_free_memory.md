# Deleted rows left memory that longer rows could not use

- **Found by:** the model tester for the operator's tools
- **How it showed:** Filling a site, deleting 11 of 12 rows and repeating that with longer ones ended a 1 GiB node in
  the fifth round.
- **Cause:** Each survivor kept a page of its size class in the allocator.
- **Fix:** Garbage collection copies a row to a new allocation if it has just freed the row before it. That is at most
  one copy for each delete.
- **Rejected:** Refusing growth by the process's resident size: the allocator keeps freed memory, so that would refuse
  protective writes after any peak.
- **Tests:** `RowCompactionTest`; script `memory_deletes_do_not_free_memory`, which passed with this fix before the
  default limit was lowered.
- **Cost:** One row copy for each run of deleted rows.
