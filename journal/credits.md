# Credits

## Problem

Admission had five levels, each added for one case: queue delay, a limit of open transactions that shrank with slow decisions, held firings, refused
firings and the contacts' level. They refused work instead of ordering it, and two of them misread their signal:

- Slow decisions shrank the limit, although shedding cannot speed up a stalled witness.
- On shared CPUs, the top class counted 16 times against the others. `overload.toml` had 1.2% of its second class on 8.4 of 12 cores, and 18 evenly loaded sites
  had 100 / 27 / 7 / 4% with 10 cores idle.

## Design

New work waits in one queue until it has a credit. The number of credits is 32 ms over a transaction's cost.

| Question | Options | Choice |
|---|---|---|
| What is the cost? | Busy time over completions is huge before a burst and infinite while a peer stalls. Time over units of work, between polls that leave tasks ready, is neither | Units of work. It needs no new clock, so it runs in the simulator as on a server |
| What if the estimate is too low? | Readings and other sites' votes take an unknown share of the thread | A ready task holds 8 credits, so the run queue stays a few milliseconds long |
| What if it is too high? | A thread without credits is never saturated, and would never measure again | The samples decay towards a fast CPU's cost |
| When does a credit return? | At the outcome, a stalled peer or 400 open blocks would take them all | At the outcome or after 32 ms. Counts by 4 ms epoch need no timer |
| A share for the classes above? | Fixed shares of 16 levels leave little to the four that an application uses | Only credits at or above a criticality count for it |
| Credits for each destination? | A check's destinations are unknown until it has run | A site announces the criticality that it still serves, as before, but now from its wait queue |
| Which waiter starts? | In deadline order, every one has waited half of its time, and a check's early children miss | The most urgent while that is fresh, and otherwise the least urgent |

A firing reserves credits for its rule's mean number of children. The old mean was the site's, so one wide rule would have throttled every other.

## Measurements

`firmdb-simbench --imitate-servers`, one seed each, with the storm phase alone for about 1 s (3 s with stalls). Figures are % on time. At 4 us a unit, a simulated leader serves about 11,000 actions/s, so an action is about 18 units.

| Workload, class | Before | 8 units a transaction | 12 units (chosen) |
|---|---|---|---|
| `overload`, second class | 28.3 | 37.6 | 43.6 |
| Its actions that started and were aborted | 4,445 | 613 | 303 |
| Its median, ms | 69 | 47 | 43 |
| `capacity` at an even 160,000/s, lowest class and checks | 50.6, 60.1 | 55.2, 51.5 | 63.0, 43.7 |
| `contended_hosts` at 3 us a unit, from the top class down | 99.26, 98.7, 97.8, 87.8 | 99.15, 98.5, 97.9, 86.6 | 99.34, 98.7, 98.8, 89.0 |

The top class had 100% in the first two workloads throughout. The checks are less critical than every action, so their loss is the intended order.

**Wrong guess:** generous credits are harmless, because the run queue's weight catches the excess. With 8 units, too much started at once and the lowest class starved after it had been paid for. Doubling the
weight of a ready task instead gained nothing (36.7%).
