# Worker threads ignored criticality

- **Found by:** the model tester for stress.
- **How it showed:** A criticality-15 procedure that runs in the background missed its 300 ms deadline in 1 to 2% of its calls, while
  criticality-0 clients fetched rows and sent long statements.
- **Cause:** A task was bound at once to the thread with the fewest tasks. With all eight busy, that was the one in a long compilation.
- **Fix:** Tasks wait in one queue, by criticality, for the next idle thread. One that is more critical than all running ones gets
  a further thread. Runs, compilations and large replies have their request's criticality.
- **Tests:** `net.WorkerPoolTest.CriticalTaskDoesNotWaitForMinorOnes`, which needs the new interface and so was not run on the old
  code; script `stress_worker_queue_inversion`.
- **Cost:** Up to 15 more threads. A waiting task starts one loop iteration after a thread becomes idle.
