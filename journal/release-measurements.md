# The release beside earlier ones

Runs alternate on one quiet machine, with a new seed for each pair. Each release uses its own benchmark and profile. Shares are of offered work. `docs/performance.md` has the method and the other workloads.

## 974354f against 413f9ef0

413f9ef0 has the send thread that was [removed afterwards](send-thread.md#removed). Steal was at most 0.9%, except 1.6% in the second `storm` of 974354f and 1.5% in the third `capacity` of 413f9ef0.

| Workload | Build | Top class, % | Second class, % | Lowest class, % | Top p99, ms | Late answers and locks | Cores |
|---|---|---|---|---|---|---|---|
| storm | Old | 100 | 99.997 to 100 | 100 | 27.9; 41.5; 29.0 | 0 | 10.3; 10.6; 10.7 |
| | New | 100 | 100 | 100 | 26.1; 27.0; 30.8 | 0 | 8.6; 9.1; 9.4 |
| leader_faults | Old | 99.997; 99.783; 100 | 99.5 to 99.997 | 99.0 to 100 | 29.7; 50.4; 31.3 | 0; 85; 0 | 10.4; 10.2; 10.5 |
| | New | 100 | 99.98 to 99.996 | 99.99 to 100 | 28.0; 28.3; 29.4 | 0 | 9.1; 9.2; 9.7 |
| contended_hosts | Old | 97.28; 97.18; 95.96 | 92.7; 93.2; 89.6 | 76.4; 78.9; 69.2 | Infinite | 61; 111; 260 | 12.2; 12.3; 12.5 |
| | New | 99.72; 99.82; 99.69 | 99.6; 99.7; 99.2 | 99.1; 99.9; 97.7 | 78.2; 74.0; 83.4 | 26; 19; 18 | 10.1; 10.0; 10.7 |
| overload | Old | 100; 100; 99.997 | 1.0 | 0.2 | 40.2; 42.5; 50.5 | 0 | 8.5; 8.5; 8.7 |
| | New | 99.982; 99.995; 99.97 | 13.9; 22.7; 10.5 | 0.4 to 0.5 | 57.6; 48.2; 62.4 | 3; 0; 2 | 8.6; 8.5; 8.8 |
| capacity | Old | 100; 99.994; 100 | 88.0; 80.5; 83.5 | 9.7; 6.4; 10.7 | 37.7; 46.2; 41.6 | 0 | 13.7; 14.0; 13.9 |
| | New | 100; 100; 99.998 | 99.9; 99.99; 98.6 | 10.8; 9.0; 8.4 | 33.8; 34.7; 44.9 | 0 | 11.9; 12.0; 12.2 |
| hub | Old, one shard | 3.8; 0.1; 0.4 | Under 1 | Under 1 | Infinite | 320,490; 408,208; 376,885 | 5.6; 5.7; 5.8 |
| | New, 8 shards | 99.999; 99.957; 99.992 | 99.8 to 99.98 | 67.6; 47.8; 78.1 | 43.5; 51.7; 45.0 | 1; 0; 0 | 16.6; 16.5; 16.3 |

The third class of `capacity` rose from 17 to 30% to 44 to 78%. **One thing is worse:** in `overload`, the top class pays for the second with a higher p99 and a few late answers.

## The baseline against the release

The new build is 1d3adbde without 5ad9d2b3, so it has the earlier send thread again.

| storm | Runs passed | Top class, % | Lowest class, % | Top p50, ms | Top p99, ms | Late | Cores |
|---|---|---|---|---|---|---|---|
| 5865d92, with 33 to 44 ms of send lag | 0 | 99.59; 99.61; 99.70 | 61.2; 62.6; 73.9 | 44.4; 43.7; 42.9 | 84.2; 77.6; 74.2 | 38; 415; 0 | 19.9; 19.9; 19.8 |
| New | 3 | 100 | 100 | 21.9; 21.3; 21.5 | 26.5; 25.9; 26.0 | 0 | 9.2; 8.6; 8.6 |

| The same build, one run unless listed | Result |
|---|---|
| `contended_hosts` | 99.82%, lowest class 99.86%, 14 late answers and 14 late locks |
| `overload` | 99.994 and 19.4%, none late |
| `hub` | 99.997%, lowest class 72.4%, checks 63.6%, on 14.8 cores |
| `short_deadlines` | 99.903 and 99.953%, each with one election; 75.6% with 3.5% of steal. 413f9ef0 had 99.446%, and 038edb19 to 91db2c38 had 100%. The loss is not traced |
| `cost` | 6.97 cores at 10,000 actions/s and 10.45 at 80,000. An action costs the leaders 29.6 us and the followers 19.2 |
| `increments` | 249,000/s at 24 us each. With `RETURNING`, 200,000/s, and 184,000/s of 600,000 offered |

## 20 million rows

One run at 63411c8e: a rebuild took 22.4 s, with a protective p99 of 8.3 ms against 4.3 when idle, and the restart 20.2 s. The longest gap between commits during the load was 20 ms. An earlier attempt,
on a host that withheld half as much CPU time as it gave, did not finish in 600 s and left no output.
