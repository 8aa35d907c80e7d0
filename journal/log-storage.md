# Log storage

Three majority commits are on an action's critical path, and on one machine 36 nodes share a disk. The
figures are from a 32-vCPU virtual machine with one ext4 virtio disk, while compilers ran at idle priority.
The programs are in `experiments/log_sync/`. Ranges span the runs, which alternated between the options.

## How to make a write durable

`write_methods`: 36 writers, 8 KiB at most once a millisecond, three runs of 2 s, in ms.

| Method | p50 | p99 | p99.99 |
|---|---|---|---|
| Append, `fdatasync` | 2.6-3.8 | 7.6-11.8 | 13-21 |
| `fallocate`, `O_DIRECT`, `RWF_DSYNC` | 2.7-3.8 | 9.0-12.2 | 16-23 |
| Overwrite, `fdatasync` | 1.5-2.1 | 3.2-4.8 | 4.8-9.4 |
| Overwrite, `O_DIRECT`, `fdatasync` | 1.7-1.9 | 3.3-4.1 | 5.7-8.0 |
| Overwrite, `O_DIRECT`, `RWF_DSYNC` | 1.7-2.1 | 3.3-6.1 | 4.5-11 |
| The same through io_uring | 1.8-2.0 | 2.9-3.3 | 6.1-19 |

Only overwriting written blocks matters; `fallocate` is no better than appending. The disk saturates at
15,000 to 22,000 syncs a second however they are issued. I chose `O_DIRECT` with `RWF_DSYNC` on a thread:
it is one system call, leaves nothing in the page cache, so SIGKILL models power loss, and needs no
io_uring.

Sampled kernel stacks put about half of a write in the device flush, a quarter in the data write and a
fifth in writing the inode, even though only its timestamps change. Syncing a different, unchanged file
would probably flush the device without that, but nothing documents it, so I did not try.

## Preallocation

`majority_latency`: 12 shards, 4,000 entries a second each, open loop, time until two of three stores
have an entry, two runs of 4 s, in ms. Entries have 1,000 bytes, so the disk takes 144 MB/s of log.

| Spare segments | p50 | p99 | p99.99 |
|---|---|---|---|
| Zero-filled as fast as possible, 128 KiB at a time | 4.4-4.6 | 50-72 | 79-149 |
| Zero-filled at 1.5 times the rate of the log (chosen) | 5.1-5.9 | 13-15 | 22-25 |
| Recycled, as after the first checkpoint | 3.8-4.0 | 9.0-11 | 15-78 |

I had assumed that small writes on another thread could not delay the log. They do when all nodes need a
segment at about the same time. Pacing costs about 1 ms at the median until segments are recycled. I did
not find the cause of the 78 ms in one recycled run.

## Fewer syncs

The same program with 100-byte entries.

| Least interval between syncs | p50 | p99 | p99.99 |
|---|---|---|---|
| None (default) | 3.1-3.4 | 6.1-6.9 | 8.8-10.8 |
| 2 ms on all replicas | 2.6-3.4 | 4.9-7.0 | 8.8-11.0 |
| 20 ms on one replica | 2.7-2.8 | 5.7-6.2 | 9.0-9.9 |
| 2 ms on two, 20 ms on one | 2.2-2.7 | 3.6-6.0 | 5.1-10.0 |
| 3 ms on two, 20 ms on one | 3.3-3.4 | 6.4-7.1 | 10.9-11.0 |
| None, on tmpfs (one run) | 0.3 | 1.9 | 5.4 |

A rate limit by itself (`min_sync_interval`) is within the noise. One lazy replica gains about 15% at the
median and little in the tail. `leader_sync_interval` makes the leader that replica, because it alone
sees a commit become late and can then sync at once. It is off by default: on separate disks it would wait
for the slower of two followers instead of any two of three, and a follower's failure then delays commits
by up to 10 ms.

The floor here is the shared device. An entry waits for half a write on average and then for its own.

## Writes from the event loop

The table above compares latency only. In a calm cluster, the followers' log threads had a quarter of the nodes' CPU
samples. A write woke that thread four times (the task, the data, the inode and the flush) and then the loop.
`handoff_cost` has 24 loops, each with a 4 KiB write every 1.5 ms; two runs:

| Method | Machine's CPU time for a write, us | Context switches | Latency, ms |
|---|---|---|---|
| Blocking, on the loop | 85-131 | 7 | 0.6-0.8 |
| On a thread | 215-236 | 15-18 | 1.0-1.1 |
| io_uring (chosen) | 106-110 | 7 | 0.5-0.6 |
| Linux AIO | 92-104 | 7-8 | 0.4-0.5 |

The second row overstates the server's cost, because `std::atomic::wait` yields before it sleeps. AIO needs no fallback in
containers, but `io_submit` may block on the file system's journal, which would stall the shard. In the cluster, switching every
160 ms of one run:

| Log writes | Calm: nodes, machine (cores) | Storm: nodes, machine | Storm: median action, ms |
|---|---|---|---|
| Thread, placed by the kernel | | 15.4, 16.8 | 40.5 |
| Thread, on the follower's CPU | 9.7, 10.2 | 14.7, 16.5 | 40.4 |
| io_uring | 8.4, 9.4 | 13.8, 16.0 | 37.6 |

Part of the nodes' gain only moves: kernel workers now run the sync, on the CPU that takes the disk's interrupts, and use
0.6 to 0.75 of it. The thread remains for what can block or take long: a new segment, over 512 KiB, and emulated delays.

## A submission that blocks

Samples of `/proc/PID/stack` found an event loop asleep inside `io_uring_enter`, once for 7 ms. If a direct write completes before its
submission returns, Linux runs the completion, and with it the `RWF_DSYNC` flush, in the submitter. `handoff_cost` now counts the
submissions during which its thread slept. Five alternating runs of 19,200 writes, on a machine with a load average of 30:

| Submission | Blocked submissions | Process's CPU time for a write, us |
|---|---|---|
| Direct | 3, 3, 5, 4, 6 | 29, 33, 23, 31, 44 |
| With two no-ops, so that the block layer's plug holds the write until the submission ends | 1, 2, 15, 2, 2 | 28, 34, 33, 40, 51 |
| `IOSQE_ASYNC` (chosen) | 0, 0, 0, 0, 0 | 43, 44, 40, 52, 68 |

I had expected the plug to close the race for free. I did not find out what those submissions waited for. The flag is the documented way, and costs
11 to 24 us and one or two context switches for each write, about 0.7 cores at the storm's 45,000 writes a second. A stall of 7 ms is most of an election timeout, so I took it.

It has a second cost where the CPUs are saturated. In two storms at a load average of 80 to 100, each write chose its method at random, 73,000 times each:

| Submission | Its wall time in the loop: median, p99, p99.9, us | Until the loop sees the result: mean, p99, us |
|---|---|---|
| Direct | 26, 117 to 121, 450 to 746 | 863 to 914, 4,680 to 4,755 |
| `IOSQE_ASYNC` | 31 to 34, 636 to 643, 4,087 to 4,496 | 951 to 977, 4,840 to 5,036 |

The likely cause is that the woken worker preempts the loop, which then waits for a CPU. So the flag trades a rare wait for the disk for a more frequent
wait for a CPU on such a machine. On a quiet one, the storm's top-class p99 was unchanged (27.2 to 28.6 ms against 27.5 to 28.4). Not tried: the flag on leaders only,
which would return most of the CPU time, because followers make most writes and their stall elects nobody.
