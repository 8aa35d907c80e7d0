# A long program with dependent reads held the leader's thread

- **Found by:** the model-written audit. It was documented as a timing assumption.
- **How it showed:** A criticality-0 program near the step limit, with more than four dependent reads of its home site, delayed all
  criticalities by 9 to 80 ms and caused elections.
- **Cause:** A background run could not read rows, and was repeated after each round of reads. To avoid a repeat for each of
  thousands of reads, the fifth round ran on the leader's thread without a limit.
- **Fix:** That run stays in the background and reads the home site's rows itself, while the leader's thread waits between two
  iterations. `net::LoopLease` limits each wait to 0.25 ms, plus the read in progress. Nothing runs inline beyond 65,536 steps.
- **Rejected, by argument:** Rounds without a limit, which are quadratic. One loop iteration for each read, which is 0.4 ms in a busy
  leader. Running only the top class inline, because criticality 0 is the top class of a quiet site.
- **Tests:** `engine.LargeRequestTest.LongRunWithDependentReadsDelaysNoCriticalCall`, `net.WorkerPoolTest.*Exclusive*`; script
  `stress_dependent_reads_stall_leader`.
- **Cost:** In the script, the leader's thread spends 21 instead of 80 ms of CPU time on a call, in bounded steps. Such a program takes longer, and each of its range reads of over about 1,000 rows repeats it. So does each dependent locking read: the model tester of this fix
  measured 150 ms for 100 of them, against 66 to 100 ms before, on a loaded host. If the kernel deschedules
  the worker in the middle of a read, the leader waits for it.
