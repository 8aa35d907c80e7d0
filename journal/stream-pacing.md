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
