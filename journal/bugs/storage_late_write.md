# A killed node's write erased its successor's commits

- **Found by:** the model tester for storage.
- **How it showed:** The disk held one log write while the node was killed and restarted. When the write completed, 0 of
  3 acknowledged rows were left.
- **Cause:** A process does not wait at exit for a write in its io_uring, and the lock on the directory is released at
  once.
- **Fix:** The log's last segment is locked through the descriptor that writes it. A request in flight keeps that open
  file, and recovery waits for every segment's lock before it reads.
- **Rejected or failed:** Refusing at once: the kernel also releases the files of an idle ring only after the exit.
- **Tests:** `storage.SegmentLockTest`; script `storage_late_write`.
- **Cost:** A start waits for such a write, and fails after 30 s.
