# Effects of wrong clocks that no design avoids

Each needs a majority of a site's clocks to be wrong or to step. These remain after the fixes for
[expired samples](storage_skewed_site_uses_expired_reading.md) and [hold-offs](clock_unseen_step_ends_hold_off.md). For each there are two
executions in which every node and client has the same input, and in which the promises require different actions.

| Effect | One execution | The other, with the same input |
|---|---|---|
| A sample from before a backward step of S at every site outlives `valid_for` | It was taken before the step, and its application published it S later. It must be ignored. | Its sensor stepped with the sites, and it is new. It must fire its rules. |
| A site that is behind by S uses a sample that is S late, if the publisher or the neighbors share its clock | The sensor's clock is right, and the sample was delayed by S. | The sensor shares that clock too, and the sample is new. |
| At such a site, that late sample replaces a newer one if it comes through SQL, or in a request that is S late | It is older, and must be ignored. | The sensor and its publisher have just stepped to the site's clock. It must fire its rules. |
| At a site that its publisher and neighbors outvote by just under `valid_for`, readings expire between samples | Each sample is S late. Its expiry rules must fire. | The sensor shares the site's clock, and the samples are new. |
| A hold-off ends early after a forward step that no running node sees, if the machines have rebooted | The machines were off for D, and all clocks gained S. The hold-off runs. | They were off for D + S. The hold-off has ended, and the rule must act. |
| After a step that no leader logged, `get_outcome` answers `in_progress` to another client for up to 61 s | The id's deadline is S ahead because its client knew the earlier clock, and it has finished without a record. | Its client chose a timeout that is S longer, and its request is about to arrive. |

## Why the cautious choice is no better

- **Samples.** In the second execution at most one clock is wrong, a publisher's, or none. Ignoring the sample would leave the
  site without protection for a second after each leap second, and for 8 hours after a correction of 8 hours. That was built for the first
  row, and failed `HoldOffClockTest`. The stale read takes a clock fault and a delay of the same size. No sample lives longer than `valid_for` after its arrival.
- **Hold-offs.** Not counting a downtime would block a rule after every power loss, with correct clocks, for as long as the hold-off had left.
- **Lookups.** `in_progress` is true: the site would still run that request. Any other answer needs a fence, which would let a lookup
  abort another client's transaction. The id's own client can fence it, and gets its answer at once.
