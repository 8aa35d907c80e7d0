# Memory latency decides a leader's capacity

## How I knew

The design estimated 30 to 40 us of CPU per action over the whole cluster. The first storm on a machine
that ran nothing else used 19 cores at 50,000 actions/s, and the three hot leaders, each home to 11,000
actions/s, were saturated. Their profile was flat: no function above 8%, and the executor took about
11 us a run against 1 to 3 us in its microbenchmark.

A dependent-load loop over a shuffled buffer, on the 32-vCPU EPYC virtual machine while compilers ran:

| Working set | 4 KiB pages | Transparent huge pages |
|---|---|---|
| 1 MiB | 23 ns | 21 ns |
| 4 MiB | 177 ns | 175 ns |
| 64 MiB | 302 ns | 209 ns |

There is in effect no shared cache. I had designed for instruction counts; a row lookup through a hash
table, a node, a version vector and a heap string was four misses, and took 700 ns.

## What I tried

Single runs on machines of one type whose hosts' contention varied, so only large differences mean
anything. "Share" is of the hot leaders' profile. "Saturated" is `capacity.toml` at 0.4 of its rate on
tmpfs, where the on-time share of the third class shows the capacity.

| Change | Measured | Kept |
|---|---|---|
| Latest version inline, older ones in a sequential log; B-trees and bitmaps for consecutive ids; huge pages | Not measured separately: the machine was too noisy | Yes |
| Prefetch the rows of a batch; skip the episode lookup for quiet rows | Ingest share 18% to 10%; row lookup 6.2% to 5.1% with the prefetches | Yes |
| Pin each leader to a CPU | Saturated 67% to 85%; 10 false elections to 0 | Yes |
| The same, and never sleep | 79%, on 5 more cores | No |
| The same with jemalloc | 78%, and 164 MiB a node instead of 109 | No |
| Default scheduler time slice, no pinning | 72% | No; pinning gains more |
| A last-in, first-out block cache in front of mimalloc | `operator new` share 9% to 2%; part of the miss moves to the first store | Yes |
| Ask the second witness only if the first is late, below the top class | Halves those classes' witness records by construction; not timed | Yes |

I expected spinning to help, because a halted virtual CPU might lose its cache. It did not.

## A second pass

B-tree lookups of ids, the row index and destructors of cold objects were 16% of a hot leader. One
intrusive hash index replaced both structures: two dependent loads instead of four, with consecutive ids
in adjacent buckets. Records and site messages are now handled in batches, and each dependent load is
prefetched for the whole batch. Abseil's tables cannot grow a bucket at a time, and Boost.Intrusive's
expose no bucket to prefetch. Applying the log fell from 19% to 12% of a hot leader, and from 3.1 to 2.1
cores over all followers, in profiles that also differ by the changes of `shared-disk.md`.

## What is left

Hot leader at saturation: executor 15%, applying the log 20%, ingest and rules 8%, other coordinator
work 8%, votes 6%, decoding and handling site messages 7%, system calls 9%. Nothing there halves. The
next factor has to come from several shards per site, which I did not build: it changes key routing in
the executor, the client's sessions and streams, and the benchmark. It would not reach 320,000 actions/s
on this machine either, since the cluster as a whole uses 15 of its 26 cores at 50,000.
