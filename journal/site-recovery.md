# Site recovery

[The design](../docs/site-recovery.md) replaces a lost site by a new generation on empty disks.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How does a surviving replica return? | The command reads its directory and loads the rows, as from a backup. One path serves all three sources. | Forcing it to be the sole voter. That keeps its outcomes and cursors, but its log can lack votes, ballots and watermarks that others depend on, and each would need a repair. |
| Who orders the recovery? | The command, with idempotent steps at each shard | A catalog change, which site 0 cannot order when it is the lost site |
| What about the lost site's role as a witness? | The successor takes no part in an older block | Rebuilding its promises from the other deciders |
| How is the loss known? | A ledger of each shard's shared commits, appended without decoding | The change streams, which lack the participants and hold seconds of a storm |
| Can a replica be proven complete? | No: a leader and one follower can commit without it. `--accept-loss` is always required. | Comparing it with the points that other sites have heard, which lag by a heartbeat |

## Participants that changed no row

The report took every participant for a written site. Home knows which have only guards, so the block lists those. But an `UPDATE` or `DELETE` is an intent, and a concurrent insert
can commit below it, so even the vote does not show whether it matches a row.

| Option for a write that may match no row | Verdict |
|---|---|
| The vote says so, and the commit value carries it | Not built: the vote would have to exclude concurrent inserts and deletes of the row, on the path of every trip. |
| Reject the vote, and run again with exact reads | Not built: two more round trips for a trip that names one missing breaker. |
| Note it when the write applies, and copy the note to two other sites | Chosen. Commits that change rows send and log nothing more. The shard's own ledger is the send queue, so it is bounded, and a new leader repeats its last two chunks. |

No design without a wait can cover a site that is lost between the commit and its copy. The report then lists the commit, which is the safe side. `--variant unwritten_sites` allows only that deviation.

| `measure_cost.py storm.toml --kinds action --instructions`, all replicas | 15ee2303 | With both lists | e312732d, which also appends an entry with one capacity check |
|---|---|---|---|
| Instructions in `commit_ledger.cpp` | 3,290 | 3,123 | 2,286 |
| All instructions | 181,343 | 182,520 | 182,602, with unrelated commits |
| Log bytes | 1,128 | 1,128 | 1,128 |

Most of the rise in the second column is spread over files that did not change, and was not explained.

I took `BlockRecord` and `LoggedOperation` for unreleased layouts, and did not run `migration_test` before landing. The retired records embedded both, so no released directory with a write opened until 9612f89e.

## Definitions at an empty site 0

An empty site 0 that had heard no survivor acknowledged DDL, with a warning that the other sites lacked it. The recovery then refused the nodes until the operator erased them, so the change was lost.
The first definitions now need half of the sites, counting those that know no other incarnation of site 0. That is the complement of the majority that a recovery needs without `--force-minority`.
One other site would not do, because two lost sites confirm each other. A majority would be all sites of a cluster of two.

At first site 0 contacted every site for that. `ScaleTest` failed, with 288 sessions at one node of 96 sites instead of under 113, because a contact lasts a minute.
Heartbeats between neighbors now carry the joined sites until the first catalog version.

## Bugs that the checks found

| Found by | Bug | Fix |
|---|---|---|
| Spin | A delayed proposal reached two new witnesses, which chose a commit that the command had aborted | No ballot goes to a successor until its first point is logged |
| Simulator | The report listed the successor's commits if a competing command had finished first | The adoption, which fixes `recovered_at`, precedes the report |
| Simulator | A deposed replica's home commit was ignored although it had applied it | A resolved slot counts as committed |
| Simulator | A repeated command derived other rows from the same replica, because survivors had heard the successor's term | The term comes from the fence |
| Simulator | A superseded command waited for the catalog forever | It checks the fences in each round |
| Simulator | The report kept a commit whose vote the command had just aborted in a deposed replica | Those slots stay aborted |
| A test on real processes | A site that was added later never adopted the generation | It accepts an echo that names no incarnation of its own |

The model has one slot, so it cannot show why a successor must drop messages that may be for its predecessor. Only the simulator covers that.

## Measurements

All on a 32-vCPU virtual machine with a load average near 40, without LTO.

| `measure_cost.py storm.toml --kinds action --instructions` | 3435ba54 | With the ledger | Change |
|---|---|---|---|
| Instructions an action, leaders | 131,561 | 136,069 | +3.4% |
| The same, all replicas | 172,085 | 179,826 | +4.5% |
| Log bytes | 1,081 | 1,128 | +4.3% |
| Message bytes | 1,693 | 1,743 | +2.9% |

Over half of the added instructions append the entries. Each participant appends two for a block, the vote and the outcome, and joining them would save one.

| Run | Result |
|---|---|
| `recover_site.sh smoke.toml`, 12 nodes | Passes, with no violation in 68,197 transactions |
| `recover_site.sh storm.toml`, 36 nodes, `BACKUP_MS=8500` | Site 0 served 992 ms after its new nodes started, and the 11,400 reported commits matched the history. The run was void, with a send lag of 27 ms and 49 late answers, so it does not show that no unrelated trip is missed. |
| `recover_site.sh storm.toml` on a quiet machine, at 9ca6e28b | Passes, with no violation in 1,389,688 transactions. Site 0 served 1,330 ms after its new nodes started, and the report's 10,957 half-lost commits matched the history |
| 1,000,000 rows at one of 3 sites with 3 replicas, on tmpfs | The command took 1.4 s from a backup, and 2.7 s and 183 MiB from a replica |
