# Benchmark driver

All figures here come from a 32-vCPU machine that was also compiling, at load averages of 40 to 75.
They show where the time goes, and say nothing about the product's speed.

## Giving a firing check its deadline

A firing check is due at the latest deadline of its actions, which differs by sensor. A rule's action
sees only the new row, so it cannot look that up.

| Option | Result |
|---|---|
| One rule for each sensor | Rejected on paper: 40,000 rules exceed the 2 MiB catalog. |
| The class's largest deadline | Rejected on paper: a check that is due at 90 ms could be answered at 300 ms, which is a violation. |
| The sensor's largest quantile as a constant column of its readings | Chosen. It takes 2 of the 24 bytes, and the rule inverts the triangular distribution with `sqrt`. |

## Small outcomes

Every outcome carries its arguments through the log and the stream. A sensor or key is therefore one
integer whose remainder is its site, and actions take `t0` from `event_time()`.

Wrong guess: a parent action could also find its children's plan with `current_site()`. Under
`immediate` coupling that is the check's site, so grandchildren were silently skipped. The checker
reported 4 atomicity violations in 3,917 transactions. Parents now receive their origin.

## Finding a leftover lock during a fault

A blind write proves nothing, because it becomes an intent and passes other intents. The probe reads
its key first. Then it can also wait for legitimate work, and in a storm most keys have some.

- A top-criticality probe would abort that work and change the score. Not built.
- The trace tells which keys no other work uses, so only those are probed. With one of 4 sites paused
  for 1 s at 1,000 actions/s, that gives 518 probes; the longest took 28 ms.
- A probe needs a timeout above the worst disk stall (226 ms), so it misses a lock that is 100 ms late.
  A query of `firmdb_locks` has no such limit but trusts the server. Both are used.

The final probe of every key starts at the last deadline instead of 2 s later. A success then is
stronger than required and saves 2 s a run; only a failure after 2 s counts. The last probe is also the
last record of both streams, so its arrival shows that they are drained.

## Generator cost

The reference storm takes about 1.2 s to set up and 1.4 s to check and score (1.2 million transactions,
678 MiB peak).

The overload workload retries each check three times at once, which gave 1.2 million attempts a second.
Six threads on contended CPUs were saturated, with a send lag of 144 ms at p99.9. Shares of the profile:

| Cost | Before | Change | After |
|---|---|---|---|
| Drawing and encoding a check's sensors | 28% | Keep the arguments across retries; replace the binary search by a guide table | about 12% |
| Clearing new pages | 8.7% | Map the record's pages before the run | 2.9% |

The changes were made together, and the second run got only 1.6 cores, so its lag says nothing. The
send lag at this load on an idle machine is still to be measured. By default the generator has one
thread for each site when the servers leave that many CPUs.

## Memory of a long run

From the sizes of the structs, the record takes about 300 bytes for an action, 250 for a firing check
and 220 for a read-only check. Thirty minutes at 50,000 actions/s and 30,000 checks/s is therefore about
45 GB, and checking roughly doubles that. This is an estimate: no run of that length was made. The
history is checked whole; checking it in windows is not built.
