# Firings with long arguments

## Problem

`stress_skipped_arguments_starve_readings` regressed: 8 to 78% of the readings accepted and 46 to 80 of 80 critical trips, against 83 to 100% and 80 for 974354f.
That release skipped by the delay of readings, which reflects any cost. Credits count firings, and a firing was one unit of work whatever its size.
So one poll logged up to 96 firings of 100 KB. At 12 MiB of unapplied log, the leader refuses every reading: in a traced run, each missing trip had the error "the site's log is backlogged".

## Options

Processes on a host with a load average of 30 to 80 on 32 CPUs, one replica, 100 KB. Only firings of 4 KiB or more are affected.

| Work unit | Credit | Skip above this backlog | Readings, % | Trips of 80 |
|---|---|---|---|---|
| None | None | None | 45, 78 | 76, 71 |
| 16 KiB | 4 KiB | None | 96, 95, 85 | 74, 75, 76 |
| None | None | 1 MiB | 100, 98 | 80, 80 |
| 16 KiB | None | 1 MiB | 100, 100, 100, 98 | 80 |
| None | 4 KiB | 1 MiB | 100, 98 | 80, 78 |
| 16 KiB | 4 KiB | 1 MiB | 100 in three runs | 80 |
| **256 bytes** | **None** | **256 KiB** | 100 in three runs | 80 |

**Wrong guess:** charging credits for the bytes is the fix. Credits admit a burst of half a deadline, which exceeds the log. Beside the other two changes they gained nothing, so I removed them.

The simulator decided the constants, because its followers pay a unit for each 128 bytes that they apply. Its storm has four rules, 300 sensors and three replicas:

| Work unit | Backlog | 20 KB | 100 KB |
|---|---|---|---|
| None | None | Not run | 12 of 40 publishes, no trip, elections |
| 16 KiB | 256 KiB or 1 MiB | Elections | 6 or 7 publishes, no trip, elections |
| 1 KiB or 512 bytes | 256 KiB | Elections | Elections |
| 256 bytes | 1 MiB | Elections | 22 publishes |
| **256 bytes** | **256 KiB** | Passes | Passes |
| 128 bytes | 256 KiB | 21 publishes: the log stays short, so nothing is skipped | Passes |

The range that passes is narrow. With earlier constants and a slowed CPU, that storm caused elections even at 5 KB; I did not repeat that with the chosen ones.

## Result

With three replicas, 100% and 80 trips, against 63% and 60 before. With 10 KB, 100% and 80.
With 400 KB, 100% and 78 and 80 trips, against 9% and 20 before; one run of 974354f had 80. That remains a known issue. The untested cause: each rule's first 8 firings count as rare, and 64 of them are 25 MB.

`PublishStopsWhenItsFiringsFillTheLog` no longer filled the log, so its first row now fires 64 more rules. Its assertions are unchanged, and it fails if the log is checked only for the first row.
