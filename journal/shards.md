# A site with several shards, inside the engine

## Problem

One thread ran a site. hub.toml, where one site starts all actions, failed below 20,000 actions/s while 19 cores idled. The protocols between leaders already
named shards ([shard-id.md](shard-id.md)). What remained was to choose each row's shard, and to keep everything that users know of a site. [shard-clients.md](shard-clients.md) has the client's side.

## The map

| Option | Verdict |
|---|---|
| A hash of the whole key | A sensor and its plan rows part, and every range scan needs all shards. |
| One range for each shard, stored in the catalog | A storm on neighboring ids hits one shard. The bounds need a version, and an operator. |
| `v mod n` | Ids in steps of 10 use two of four shards. |
| `floor(v / size) mod n`, with 16 as the default size | Chosen for integers. A storm on 128 neighbors reaches 8 shards, and a short range reads one or two. |
| A hash of the first key column | Chosen for the other types, which have no natural step. |

The design had a map version in each message. It is not needed: the shard count of a site and the shard column of a table are both fixed, table ids are never reused, and peers with
another count are ignored. So the owner is a pure function, and only a publish, whose shard the client chooses, is checked. Moving ranges will need the version.

## Reads and writes

| Where a range over several shards is split | Verdict |
|---|---|
| In the plan, as for several sites | The compiler drops a sort that the key order satisfies, and `LIMIT` stops at the first range with enough rows. Both would be wrong. |
| Around the read source | It would copy encoded rows, and lookup windows would span shards. |
| In `RowStore`, on decoded rows | Chosen. The merged rows are cut at the lowest truncation key and at the row limit, so they are what one shard could have returned. |

No operator above it changed. The 30 statements of the paged-scan test give equal results with 1 to 16 shards. The cost: rows beyond the lowest truncation key are read again. That is little
if the shards' keys interleave, and up to `n` times the data if a page fits in one range of the shard column.

Writes and guards get their shard in the last step before encoding. Carrying it in `Write` and `GuardTerm` would have saved a table lookup, but each new place that builds one could
forget it, and would then write to the first shard without an error.

## What stays the site's

| | Choice | Alternative |
|---|---|---|
| Commits of an islanded site | No witnesses if all participants are at home's site | Siblings as witnesses would free the rows when one shard loses its majority. They share its machines, so that is rare, and each local trip would take a further log write. |
| Timer rules, hold-offs | The first shard | Hashing a hold-off's name spreads them, but away from the unsplit table that the action usually writes. |
| A child with another `site` | A shard that the parent writes there, else by the source's site and index | Always the first shard would make it the home of all remote work. Children's keys are kept at the sensor's shard, so the choice need not be stable. |
| `is_reachable` | Skips the whole site | Skipping one shard would return part of a site that is reported as skipped. |
| Clock witnesses | One for each other site | Three shards of one neighbor outvoted a correct site, and siblings confirmed each other's wrong step. |
| Arming | A disarming wins a tie | Two shards can commit opposite changes with the same time and site, which would never have converged. |
| Memory limit, retention | For each shard, with unchanged defaults | A shard's rate is what a site's was, so the defaults last as long. |

Children are predicted only from rows at the check's own shard. Predicting from a sibling's rows needs a read round of its own for the guessed branch, so DDL warns instead.

## What the simulator found

The seeds draw 1 to 4 shards for each site and a range size for each table, and 60% of the node faults hit a whole machine. Availability is judged for each shard, so a sibling's failure excuses
no late answer. Two guarantees had rested on one clock for each site. **Wrong guess:** that the session timestamp already covered both.

| Failure | Seeds | Cause | Fix |
|---|---|---|---|
| A client missed its own acknowledged sample | 4 of 1,500 | Its next transaction ran at a shard whose clock was behind. Only the heartbeats of the simulated clients' subscriptions made that rare. | The reply to a publish has the shard's clock. |
| A transaction preceded its client's earlier commit | 2 of 1,200 | A shard ignores a client's timestamp that is over 200 ms ahead. After a clock step, a sibling can have such a timestamp first. | The request names the latest timestamp from its home site, and waits until the shard can accept that. |

Between different clients of a site with several shards, real-time order holds within the clock error, as between sites. Two designs for the exact order were not built:

| Design | Why not |
|---|---|
| Restart a read that skips a newer version at a sibling | Incomplete: a participant does not know the commit timestamp when the writer's client is answered. |
| Ask all siblings for their clocks before each snapshot | Each reading call would wait for the slowest shard, or for a failover of one that it does not need. |

A test on real processes added a shard to a stopped site. The first shard refused its directory, but the new one served an empty table and acknowledged writes. A shard that has never
served now waits for an answer from the first one.

After those fixes, 6,600 new runs with shards in ten variants had no safety violation. Seven missed a timing check:

| Seeds | Miss |
|---|---|
| 4 | A handoff is reported as unknown without a fault. In an earlier seed that was traced, it was the first contact with its shard. That is known with one shard, and there are more such pairs now. |
| 1 | Late locks. Probably a witness that had restarted as a whole awaited a neighbor that was down. Each shard of a neighbor can now cause that wait. |
| 2 | Late locks after two or more faults; not traced. |

Another run failed the check of real-time order after both followers of a site had lost power. The leaders were elected again, and their timestamps led by 69 ms, which is within the
documented bound after a failover. The check had recognized a failover only by a fault of a leader; it now also counts the loss of a majority.

## Gain

`firmdb-simbench --imitate-servers --work-cost-us 4` on hub.toml with a fifth of its sensors and keys, a tenth of its checks and a storm of 1.7 s, one run each. The shares are of the offered work that was on time.

| The hub's shards | Actions/s | Lowest class | Checks |
|---|---|---|---|
| 1 | 15,000 | 100% | 98.4% |
| 1 | 18,750 | 92.5% | 59.2% |
| 4, with split keys | 50,000 | 100% | 100% |
| 4, with split keys | 72,500 | 82.9% | 55.8% |

With 38,000 sensors at the hub, few actions and `--work-cost-us 16`, one shard passed at 190,000 readings/s and failed at 247,000; four passed at 760,000, the highest rate tried.

So in simulated time, the highest rates that four shards passed are 3.3 times the actions and 4 times the readings. On real processes, one run each at 038edb19, hub.toml passed at 62,500 actions/s with 4 shards and at 100,000 with 8.
At 250,000 the three upper classes had 99.9% or more, the lowest 75% and the checks 73%, on 15 of 26 cores.

**Wrong guess:** that the five other sites, which each vote on half of the actions with one thread, were that limit. At b72f5818, two shards at each of them made it worse: 57% in the third class instead of 92%, with
followers sharing CPUs. What stands in the way is not yet measured; admission refuses work while cores idle.
