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
