# On shared CPUs, critical calls that only waited got all other work refused

- **Found by:** the model tester for the core. It is a regression of [leaving the CPUs to the top class](overload_late_answers.md).
- **How it showed:** While 40 reads of criticality 15 waited for a failed sensor, over 140 of 150 writes of criticality 14 were refused at an almost idle site.
- **Cause:** Each open transaction of the top class counted 16 times, whether or not it used a CPU.
- **Fix:** The weight applies to at most as many as have started in the last 50 to 100 ms. A storm's transactions end sooner than that, so it still applies to them.
- **Tests:** `sched.LoadControllerTest.OnSharedCpusAWaitingTopClassRefusesNothing`; script `stress_waiting_top_class_refuses_all`.
- **Limit:** In a full CPU shortage, 32 such calls that start together still refuse other work for up to 100 ms.
