# A busy leader stayed on its followers' CPU

- **Found by:** storm audits with 12 sites of 3 replicas on one machine.
- **How it showed:** Elections without a fault, often in chains, with unknown outcomes and late locks. A real-time probe saw no CPU stall.
- **Trace:** A build that logged each slow loop iteration ran four short audits, in each of which 10 to 31 leaders resigned or were deposed. Most deposed leaders
  had iterations of 8 to 15 ms, of which 4 to 10 ms were a wait in the run queue, and ran on a follower CPU.
- **Cause:** The launcher lets a leader use a second CPU, which followers share, in case another program occupies its own. The kernel moved it
  there and left it there.
- **Fix:** After 0.5 ms of waiting on another CPU, the leader moves back. If that move is slow, the next one first waits as long.
- **Wrong guess:** The send thread can be preempted inside its system call, which holds back heartbeats. It did for over 7 ms up to 13 times in a run, but
  letting later batches overtake it changed nothing measurable: 10 and 31 leader changes, against 19 and 31.
- **Five replicas:** `leader_faults.toml` with five replicas failed twice before this fix, while the hypervisor withheld 93 and 50 s. In the first run, 130 of 184 iterations of
  8 to 30 ms were neither the thread's work nor a wait in the run queue, which leaves stolen time. No setting of a node prevents that.
- **Tests:** `CpuReturnPolicyTest` covers only the policy. No test makes the kernel leave a thread on the wrong CPU; the audit shows it.
- **Cost:** A leader on another CPU reads its scheduler statistics in each poll.
