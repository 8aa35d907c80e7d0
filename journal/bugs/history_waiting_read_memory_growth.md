# Each resend of a waiting request was stored again

- **Found by:** the model testers for the commit protocol and stress.
- **How it showed:** One statement that waited for a lock made its leader grow by 35 MB a second.
- **Cause:** A home resends every 100 ms, and each copy of a read, a prepare or a validation became another waiter.
- **Fix:** `ActiveRequests` finds the first copy, and a resend only resumes it. That also repeats a preemption whose
  message was lost, which was sent only once before.
- **Tests:** `engine.ResentRequestTest.*`; scripts `history_waiting_read_memory_growth`, `stress_waiting_reads_grow`.
- **Cost:** `firmdb_preemptions_total` counts repeats.
