# Telling a shard from a site

## Problem

`SiteId` named two things: the owner of a row, which users write, and a peer in the protocols between leaders. A site with several shards separates them, and with one
integer type the compiler could not show where. Separately, all 49 log records were in one header and one applier of 550 lines, and a record's tag was its position in a variant. Any two
changes to the engine met in those files, and no record could be removed.

## The type

| Option | Verdict |
|---|---|
| Both are strong types | Rejected. `SiteId` is public, and programs that follow the manual write `options.home_site = 3`. |
| Only `ShardId` is strong | Chosen. No conversion is implicit in either direction, which is all that the separation needs. |

| Numbering | Verdict |
|---|---|
| Dense, in the order of the cluster file | Tables stay vectors. But the site of a shard needs the topology, also in `TransactionId::get_home()`, and a site that is added later cannot have the shard of its own number. |
| The site in the low 12 bits, and the index above | Chosen. Every stored site number is already the id of that site's first shard, so no data changes. |

`get_first_shard()` is the only conversion from a site, so its callers are the list of what several shards must route. `NodeId` keeps its site, which is how operators name a node.
Still to do for a second shard: `ShardVector` indexes densely, and a transaction id has only 12 bits for its home. The top four bits of its `sequence` are 0 in all stored ids.

## The records

Each of seven roles has a header, a source with its appliers, and a range of tags. The released tags 0 to 48 keep their numbers: renumbering them into the ranges would have made every
old entry need a translation, for no gain. A tag that is no longer current goes to `migration::apply_retired_record`, so the old layouts of format 3 have left `src/state`.

The first test of the format 4 archives failed because the streams had new origins. That was right: a status file names its own birth time, so an unpacked directory counts as a copy.
The test now rewrites that time, as it already touched the segments of older formats.
