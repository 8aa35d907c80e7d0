# Many subscribers

## Problem

256 subscribers of 500 changes/s took 84% of a leader's thread on a quiet machine, and 67% on a busy one. Each change became one datagram for each
subscriber, and one acknowledgement: 127,000 a second at 5.3 us. The profile was 40% kernel and 25% encryption, with no function above 4%.

## Options

| Option | Verdict |
|---|---|
| Make a message cheaper | A datagram alone costs 4.5 us, so 128,000 a second cannot take under 20%. |
| Serve subscribers from the followers | It moves the cost, adds a hop, and does nothing for a sole replica. |
| Send at a fixed interval | It delays every command, also for the only subscriber of an idle site. |
| Exempt subscriptions with a cursor | 256 actuators would take the leader again. |
| Limit the rate of batches, and bound each record's wait by its deadline | Chosen. |

The limit is 10,000 batches a second, with a credit of 512, so an occasional command reaches 256 subscribers at once. Beyond it the next round of all subscriptions
waits, for at most 25 ms and a quarter of the shortest time to a waiting record's deadline. Deadlines under 100 ms therefore cost more CPU time, not a missed command.

The first version also paused within a round that needed several polls. In the simulator its longest delay was 48 ms instead of 27, so a round now finishes first.

## Measurements

256 subscribers and 500 trips/s with a timeout of 100 ms, on a 32-vCPU machine with a load average of 50 to 70 from other work. The new build has
no link-time or profile optimization, and also has a new transport. No run on a quiet machine was made.

| Build | Leader's thread | For each delivered change | Delivered of 128,000/s |
|---|---|---|---|
| 974354f, three runs | 67%, 33%, 38% | 5.3, 32, 4.5 us | 127,000, 10,000, 84,000 |
| Paced, four runs | 29%, 32%, 34%, 31% | 3.0, 2.5, 2.7, 3.3 us | 95,000, 128,000, 126,000, 96,000 |
| Paced, one subscriber | 16% | | |

A run that delivered fewer changes committed fewer trips, because the machine starved its nodes. Three earlier runs at a still higher load delivered
almost nothing with either build. The goal of 20% was missed under this load: the trips alone take 16%, and the subscribers add as much.
Commits took 30 ms here, which left less slack and so more rounds. The rest is the transport's cost for each message, and each subscriber's 20 Hellos a second.
