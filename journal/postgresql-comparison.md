# Tuning PostgreSQL for the comparison

## Problem

A ratio against a badly driven PostgreSQL means nothing. The reference to match is 99% on time up to
5,000 actions/s on uniform keys and 700/s on Zipf 0.99.

## Design

Chosen by reasoning, and not measured separately:

- One message for each participant, and the origin's commit as the decision record. A separate
  coordinator log would add a replicated write.
- Separate connections for commits and rollbacks. In a shared pool, prepares that wait for a lock could
  occupy every connection while the commit that releases the lock waits for one.
- A random lock timeout. PostgreSQL cannot see a deadlock between sites, and equal timeouts abort both sides.
- No lock table in the driver. One that spans sites would be a global sequencer without network delay.

## Measurements

Single runs of 3 s, with a mean lock timeout of 30 ms, on a 32-vCPU machine at a load average of 40 to 47
from other jobs.

| Keys | Actions/s | Pool | Stagger | On time | Attempts per action | p50 |
|---|---|---|---|---|---|---|
| Uniform | 5,000 | 32 | 0 | 98.85% | 1.03 | 31 ms |
| Uniform | 5,000 | 48 | 0 | 97.23% | 1.04 | 38 ms |
| Uniform | 5,000 | 96 | 0 | 99.85% | 1.01 | 20 ms |
| Zipf 0.99 | 900 | 64 | 0 | 96.86% | 1.21 | 21 ms |
| Zipf 0.99 | 900 | 64 | 0.5 | 93.12% | 1.29 | 23 ms |
| Zipf 0.99 | 900 | 64 | 1 | 97.01% | 1.15 | 17 ms |

The defaults are a pool of 96 and a stagger of 1. The guess that prepares which arrive together (0.5) would
deadlock least was not borne out. The run with 48 connections shows that the noise is as large as most
of these differences. Only one lock timeout was recorded.

## Failures

- The first search ran each rate once. On the busy machine, Zipf 0.99 failed at 390/s minutes after
  reaching 97% at 900/s, and bisection never recovers from such a run. A failed rate now runs twice,
  for both systems. The reference rate on Zipf 0.99 is still to be confirmed on an idle machine.
- One run filled all 400 slots for prepared transactions. There are now 1,000, and the driver retries.
- On uniform keys every run from 5,430/s up had under 8% on time. The likely cause is that actions
  hold locks at one site while they queue at another. A limit on each origin's open actions is untried.

## The search and the driver in detail

The search doubles or halves the rate and then bisects to within 6%. A rate passes if one of two runs
passes. The search ends at 450,000 actions/s, near which no sensor is idle. Two thirds of the events start
at three sites; above about 185,000 actions/s those sites have no idle sensor, so the load evens out.
A void FirmDB run is repeated once and then counts as a failure. So does a run with an answer after
deadline + 20 ms. A safety violation ends the comparison.

### The PostgreSQL side

Each site has a primary and two standbys, with `synchronous_standby_names = 'ANY 1 (*)'`. The servers
run as the calling user, or as `nobody` under root, listen on 127.0.0.1 with a random password, and are
deleted afterwards. [`postgresql.conf`](../bench/postgres/postgresql.conf) has their settings.

`firmdb-postgres-driver` has one asynchronous libpq event loop for each site. An action costs one
wide-area round trip before its answer:

1. The origin sends each participant one message that begins, updates and prepares.
2. With all votes, it evaluates a transfer's guard and commits at the origin. That replicated commit is
   the decision, and the time of the answer.
3. The other participants commit, without waiting for their standbys.

A lock timeout rolls back every site, and the action is retried while a round trip fits before its
deadline. Queries wait for a connection in order of criticality, then deadline. Commits and rollbacks
have their own connections.

| Driver option, after `--` | Default | Meaning |
|---|---|---|
| `--pool-size` | 96 | Connections of a site that prepare; at most 120 |
| `--lock-timeout-ms` | 30 | Mean of each attempt's random `lock_timeout` |
| `--stagger-ratio` | 1 | Delays the prepares of nearer sites, so that they hold locks for less time. At 1, all votes arrive together |

## Results at 3219d51f

Both searches ran one after the other on a 32-vCPU AMD EPYC virtual machine that ran nothing else.

| Keys | PostgreSQL, actions/s | FirmDB, actions/s | Ratio |
|---|---|---|---|
| Uniform | 5,922 | 119,716 | **20** |
| Zipf 0.99 | 889 | 125,016 | **140** |
