# The cost of the witness round

The goal is a top-class p99 within 8 ms of the network floor. To see what a better protocol could gain before
building one, I removed parts of this one, unsafely, in paired windows of one storm (`loop-pacing.md`).

| Variant | Top class mean, ms | Above the floor of about 15 ms | Server cores |
|---|---|---|---|
| As built | 30.4 | 15.5 | 12.4 |
| The witness replies before its log write | 28.4 | 13.5 | 12.4 |
| No witnesses | 22.7 | 7.8 | 11.7 |

The round costs 7.7 ms, of which 4.6 is the network. In that run the p99 was about 5 ms above the median, so even
a protocol without witnesses would miss the goal on this machine.

## Ways to hide it

None of these is built.

| Design | Gain | Why not |
|---|---|---|
| Votes straight to the witnesses | Computed over the storm's choices of sites: the network part falls from 4.6 ms to 1.0 for 61% of the actions, and to 3.6 for the rest | The slower 39% set the p99, so it gains 1 ms and one hop, for three times the votes |
| The witness accepts on a majority in memory | At most the 2.0 ms above | After a whole-site restart it would have to abstain from recoveries, and must know of that restart without a clock |
| Home logs its acceptance during the round, and answers on the witness's | At most the last stage, 2.8 ms | A later leader could no longer revoke, and the outcome would have no stream position when it is sent |
| The participants are the witnesses | The whole round for three sites | Two stopped participants would block home, and a stopped participant must excuse nothing |
| The votes alone commit | The whole round | If home and one participant are cut off, the others cannot tell commit from abort, which breaks P2 |

None moves the control point much either, because recovery and failover set it. They would lower the latency,
but hardly raise the share on time.

## Redundant sends

With 1% independent loss, one 6 s storm each: without copies of top-class messages, 99.90% were on time and the
p99 was 60 ms; with them, 100% and 41 ms. The first run had about twice the steal, 3% against 2%. In paired windows
at the reference loss, the copies cost 0.2 cores.
