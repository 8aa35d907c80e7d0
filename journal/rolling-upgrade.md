# Rolling upgrades and state digests

## Problem

Every upgrade stopped the cluster, which expires all readings. The handshake could negotiate a range, but nothing said when a node may use the
newer version, and an old build asserted on an unknown record. And once two builds apply one log, a fix in an applier makes replicas differ silently.

## Finalization

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Version numbers | One, for messages, records and behavior. The data format stays 5. | One each for wire and data: finalization would move both anyway. |
| Who knows that all shards have accepted | The command, from the leaders' statuses. It keeps no state. | A coordinating shard: it would be a master, and needs a protocol between sites that every version must read. |
| Who checks the members | The command **and** the leader, from its sessions. | Only the command: in the model (`leader_trusts_command`), a delayed request arrives after a complete revert and stops nodes that the operator is not restarting. |
| Refusing the old binary | Three ways: `IDENTITY`, the applied record or snapshot item, and a notice from the leader. | Only `IDENTITY`: it is written after the record, and an empty disk has none. Writing it on all members before the record needs another round, and an empty disk still needs the other two. |
| The notice | Its own channel with a fixed layout, sent only by a serving leader. | Raising the lowest version of the handshake: that would also shut out the old clients. |
| A new cluster | Starts at the lower version of its build, and needs `finalize`. | The higher one: a new shard cannot tell a new cluster from a site that is added to an unfinalized one. |

The first model had two shards with four nodes and the command's single replies. It exceeded 4.7 million states and Spin's depth limit. One shard against an
abstract rest has 23,120 states, and all 8 mutations still fail. It found no error in the design.

## The test build

A real field changes a struct in a header, and so most of the 400 translation units. `sim/next_version` instead wraps the real shard: it puts a header on the messages
between nodes, and adds record 127 through `ShardOptions::extension`, which is that test's only hook in the product. `firmdb-next` replaces two one-function files at link
time, so it costs two translation units and a link, and the simulator runs both versions in one process. It does not test a new client message or snapshot item.

## Digests

| Option | Verdict |
|---|---|
| A running hash of every write and outcome | Costs on each action, must be in snapshots, and misses what a snapshot omits or memory corrupts. |
| A hash of each checkpoint | Replicas checkpoint at different indexes on purpose, and the bytes depend on the order of hash tables. |
| A record that makes every replica hash a bounded part, at the same log position | Chosen. It needs no snapshot, no message and no stored state. |

The leader's result travels in its next record. So a new binary that replays an old binary's log already compares itself with it, on the first upgraded node.
The records are lazy: an idle shard writes none, and a busy one no additional entry.

Readings are left out: a leader holds unlogged samples, and each replica releases sensors at its own pace. The count of episodes is left out too, because those of dropped
tables are freed at each replica's pace. The leader names the sensors instead, so an episode that only a follower has is found once that follower leads.

**Wrong guess:** that an episode's snapshot bytes are equal on all replicas. They were in 600 simulator seeds, but the archives of formats 3 and 4 raised a lasting alarm. An episode
that is migrated from a checkpoint lacks failure ids and the writes of `once` rules, which a replica that migrates the log has. The digest now has an episode's rule, times, kind,
whether it runs, and its named keys, and so misses a difference only in the result of the rule's own transaction. The counts of `handed_families`, ended episodes and
unreported failures had to go as well. After the archive of format 3, one replica had 3 families and another none, and one had 8 such failures and another 7, which `AbandonRecord` tolerates.

## Results

| Subject | Result |
|---|---|
| `firmdb-sim --variant upgrade`, seeds 1 to 400 | No violation. 3,284 starts of an old binary on a marked disk were refused. |
| Digests in 660 seeds of six variants | Over 168,000 comparisons, no mismatch |
| Four mutations (`sim/mutations/upgrade.toml`) | Each fails within 4 seeds. One omits the boot table from checkpoints, which `replication.equal_digests` finds. |
| Cost of the digests: `perf` of `firmdb-simbench` on `storm.toml` at half scale, 44,000 samples | 0.11% of the samples, against 62% for the shards: about 15 us for each digest |
| `upgrade_nodes.py storm.toml --storm-scale 0.2`, 36 processes, on a machine with a load average of 36 | The three passes took 3.6, 4.6 and 6.4 s, and the finalization 0.5 s. 10,080 digests matched. The run is void (send lag 8.2 ms): 99.987% of the top class on time, and one late answer, 20 s after the finalization. |
| The same at full scale for 60 s on a quiet machine, one run | **Misses the goal of 99.99%:** 99.966% of the top class on time, p99 32.9 ms, 75 late answers and no other violation. The finalization took 0.4 s. |

All misses of the quiet run are in two bursts that hit every site at once: 85 top-class actions at 27.6 s, and 7 at 53.2 s. That suggests the shared disk or CPUs, but the cause is not
established. Three runs would separate the causes: with `--sites-at-once 4`, from a directory on tmpfs, and the same 60 s storm without restarts.
