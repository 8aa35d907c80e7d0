# A replaced replica that kept running split its site

- **Found by:** the model tester for the operator's tools.
- **How it showed:** A peer restarted with the earlier cluster file and formed a second majority with the old process.
  17 to 22 acknowledged rows were lost.
- **Cause:** Only the address in the cluster file fenced the old process, which never restarted and so counted as caught
  up.
- **Fix:** A replica ignores a peer's process once another has answered a probe that was sent after the first was heard.
  A restarted replica learns these processes from its peers before it has a floor.
- **Rejected or failed:** Generation numbers: a process can draw a lower one than a dead predecessor told a single peer,
  and would be ignored for good. An id for each directory misses a directory that was copied.
- **Tests:** `replication.ReplacedReplicaTest`; script `storage_replaced_machine_splits_site`.
- **Cost:** Up to 64 epochs in the replies to a restarted replica. They are only in memory, so the old process is
  forgotten after 64 further restarts at its site, or a restart of all its other processes.
