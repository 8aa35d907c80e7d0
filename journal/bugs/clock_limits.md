# Four effects of wrong clocks that stay

A model's review of the manual and the journal found these. Each needs a majority of a site's clocks to be wrong or to step. For each
there are two executions that the site cannot tell apart, and in which the right actions differ. These are arguments: no fix was built.

| Effect | One execution | The other, with the same input |
|---|---|---|
| A sample that is published after a backward step of S outlives `valid_for` (script `storage_late_sample_outlives_clock_step`) | It was taken before the step and delayed by S. It must be ignored. | Its sensor stepped with the site, and it is new. It must fire its rules. |
| A site that is behind by S uses an expired sample (script `storage_skewed_site_uses_expired_reading`) | The sensor's clock is right, and the sample was delayed by S. | The sensor shares the site's time source, and the sample is new. |
| A hold-off ends early after a forward step while all replicas of its site are down | The site was down for D, and its clocks gained S. The hold-off runs. | It was down for D + S, across a reboot. The hold-off has ended, and the rule must act. |
| After a step that no leader logged, `get_outcome` answers `in_progress` to another client for up to 61 s | The id's deadline is S ahead because its client knew the earlier clock, and it has finished. | Its client chose a timeout that is S longer, and its request is about to arrive. |

## Why the cautious choice is no better

- **Samples.** Ignoring every doubtful one leaves the site without protection: for a second after each leap second, for 8 hours after
  a correction of 8 hours, and for as long as its time source is off. That takes one fault, while the stale read takes that fault and
  a delay of the same size. Neighbors prove the site's clock wrong, but not the sensor's, and two wrong neighbors would disable a
  correct site. A sample from the future is rejected, so none lives longer than `valid_for` after its arrival.
- **The publisher's clock** as a second witness works only if that machine shares the sensor's time source, which nothing requires.
  A stored expiry also identifies its sample, so shortening it by a varying estimate would let a duplicate replace itself.
- **Hold-offs.** Not counting a downtime would block a rule after every power loss, with correct clocks, for as long as the hold-off had left.
- **Lookups.** `in_progress` is true: the site would still run that request. Fencing it would let any lookup abort another client's
  transaction. The id's own client can fence it, and gets its answer at once.
