# Windows and settings in rules

A rule saw one sample and its predecessor. Rate of change of frequency fired 17 times in 10 s on 2 mHz of noise, and 12,706 lines needed
12,706 rules. Options without figures were compared by argument.

## Where a window's state is

| Option | Verdict |
|---|---|
| Log it with the episode | A record for every sample, and a format that changes with every function |
| Every replica maintains it | No work at a failover. But the replicated state has no catalog, a restarted replica still needs the samples, and it triples the cost |
| A cache of the leader, rebuilt from the table's history | Chosen. A window is a function of the stored samples and the present settings |

That definition settled every other case. Each window remembers the version of the last sample that it took. If that is not the sample's predecessor, it
walks back until it finds that version or has covered its length. So a NaN, a renewed sample, a reused sensor index, a new rule, a changed setting and a failover
are one code path. It also forbids two things: a backlog may not replace a sample, and a setting inside a window may not depend on the sample's values.

## The aggregate

| Option | Verdict |
|---|---|
| Running sums, with subtraction | Drifts. One sentinel of 1e38 wipes out the sum for good, and then an average of 0 Hz trips |
| The same, replaced once a window by sums that only add | The sentinel still falsifies up to one window after it has left |
| Compensated sums, recomputed when their magnitude falls | Needs a guard for each function, and monotonic queues for the extremes |
| Two stacks | Exact and generic, but one sample in n costs n steps, and with aligned frames all sensors have that sample at once |
| Two stacks, de-amortized (DABA) | Chosen. At most three merges an operation, and one queue for all five functions |

A slope merges centered moments, with times relative to each summary's first sample. `stddev` and `regr_slope` use the same merge, because raw sums of
squared epoch seconds lose every digit. After two simulated days with outliers of up to 1e120, each result is within 1e-12 of a model in extended precision.

An integral holds each value until the next sample. With trapezoids, one large sample after a silence of 1.9 s would count for 0.95 s that nobody measured.

## Unknown is not NULL

My first design made an unknown window and a missing setting NULL. The inverse-time scheme showed why that is wrong: `greatest(x / setting - 1, 0)` is 0 for a
NULL, so a line without a setting would never trip and nothing would say so. A window is now the evaluator's unknown value, which no function absorbs, and a
missing setting is an error unless `coalesce` or `IS NULL` encloses it. Both are reported like any failed condition, so they need no new record.

## Cost

`window_benchmark` gives the leader's CPU time for a reading: 4,167 sensors at 60 frames/s, three replicas in the simulator, no link-time optimization.

| Rules | ns a reading, in two runs | Each window or setting adds | A failover adds, for each sensor |
|---|---|---|---|
| A threshold | 1,032; 863 | | 9; 10 us |
| A slope, an average and a minimum of 250 ms | 1,441; 1,337 | 136; 158 ns | 15; 53 us |
| The same of 5 s | 1,771; 1,551 | 246; 229 ns | 121; 132 us |
| A threshold from a setting | 1,561; 1,208 | 529; 345 ns | 22; 15 us |

Each figure is the median of nine rounds that alternate between the rules, on a host with a load average of 27 to 42 on 32 cores. Single rounds differ by up to a factor of two.
The windows include the cost of the history. Between the runs, a waiting sample that matched no rule on arrival stopped looking up its setting a second time.

The first version added 3.1 us to a reading, over all replicas and the client. I had tuned the path of a sample that is stored on arrival, but in aligned frames
nearly all samples pass through the backlog. There a rule with a window counted as a match, as one with `OLD` does, so each sample was ranked and then evaluated in full.
Three changes together brought it to 0.41 us on the leader; I did not time them apart.

- A window rule that covers all sensors is not ranked, because it would give every sample the same rank. A match in the backlog no longer forces the full evaluation.
- Only a sample that may fire looks for a `DELETE` that is not applied yet.
- The state of the sensors with the next three indexes is prefetched, one level of pointers each.

Not ranking such a rule exposed its samples to the shortcut for a storm, which skips a sample that matches the same rules as its skipped predecessor. A window's match now
disables that shortcut. I found this by reading, and `SkippedFiringsOfAStormHideNoWindow` covers it.

**What is left.** A rebuild follows one pointer for each sample, and the table's readings wait for it. For windows of seconds on thousands of fast sensors, that is far above a deadline,
and one full window of 4,096 samples exceeds the 200 us of a step. Replicas that maintain the long windows would remove it.

Rules with windows or settings are outside the [graph of conditions](condition-graph.md), because each has its own row. A threshold on a window is a quiet range of that row, and evaluates nothing.
