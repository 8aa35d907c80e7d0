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

## Bugs that the checks found

| Found by | Bug | Fix |
|---|---|---|
| Spin | A delayed proposal reached two new witnesses, which chose a commit that the command had aborted | No ballot goes to a successor until its first point is logged |
| Simulator | The report listed the successor's commits if a competing command had finished first | The adoption, which fixes `recovered_at`, precedes the report |
| Simulator | A deposed replica's home commit was ignored although it had applied it | A resolved slot counts as committed |
| Simulator | A repeated command derived other rows from the same replica, because survivors had heard the successor's term | The term comes from the fence |
| Simulator | A superseded command waited for the catalog forever | It checks the fences in each round |

The model has one slot, so it cannot show why a successor must drop messages that may be for its predecessor. Only the simulator covers that.
