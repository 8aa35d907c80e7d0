# Readings that expire before a check's children commit

## Problem

I ran the storm with ten sets of values that I had not tuned to. With `ttl_ms = 250` and 1% of the readings dropped,
3% of every class missed, although the machine had time. A sensor reports every 200 ms, so one of a check's six
readings often had about 50 ms left. The check itself could commit in that time. Its children inherited the expiry
as their deadline and were refused, while the next sample was a few milliseconds away.

## Options

A check cannot know what its children will write, so the site measures what the rule's children needed: the vote's
round trip, the control lead and log writes. It uses the least recent value, so that a rule with a fast local
child does not wait for the sake of a slow one.

Eligible top-class actions on time, one 6 s storm each. The host's speed varied, which alone moves the left
column by about two points.

| Freshness that a check requires | `ttl_ms = 250` | `ttl_ms = 235` |
|---|---|---|
| Its own commit | 96.8% | 72.3% |
| 1.25 times the children's time | | 94.3% |
| 1.5 times | 98.6% | |
| 2 times | 96.3% | |
| 1.25 times, counting a second log write | 97.9% | 94.8% |
| The same, and the wait starts without reading again (chosen) | 96.9% | 95.2% |

Only the right column shows a gain beyond the noise. I had expected a larger margin to be safer. But once it
exceeds the validity less the sample interval, each new attempt finds another of the six readings too old.

## A defect of the first version

The audit found that one child under 38 ms of extra delay could disable its rule until a restart. The
estimate then exceeded what any sample offers, every check aborted, and no child was left to lower it. It now
expires after a second, and is at most half of a reading's validity.

The margin also made a query with `is_fresh` omit a sensor that was still fresh. It no longer applies there.

## The other sets of values

Before the changes of `loop-pacing.md` and after, one run each, with steal between 1% and 30%:

| Change from the storm | Top class before | After | Limit |
|---|---|---|---|
| `fsync_ms = 4` | 98.0% | 99.0% | Five or six log writes are in the path and the reserve |
| Round trips of 11 to 37 ms, 1 ms mean jitter | 79.3% | 81.1% | By the formula, about 40 ms are reserved for recovery |
| `nearest_sites`, with a site killed | 79.9% | | 51 ms are reserved for a failover: `recovery-time.md` |
| Cascades from 30% of the actions, 2 ms skew | 99.7% | 99.99% | |
| Aligned sensors, events in batches of 100 ms (void) | 98.7% | 99.9% | The generator lagged |
| 2 to 4 keys of 256 bytes a site, 10 to 30 readings | 99.3% | | CPU: the lowest class had 23% |
| 1% loss in bursts of 20 ms, 100 Mbit/s | 99.9% | | |

These are shares of offered actions. The second and third rows are the price of P2: the actions could commit,
but could not be answered in time if a site or leader failed.
