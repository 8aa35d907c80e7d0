# Compressing log entries

## Problem

At saturation in `capacity.toml`, a log write took 6.4 ms on the shared disk and 3.2 ms on tmpfs, and an
action waits for three. I took the disk's bandwidth for the cause.

## Options

Full entries of a hot site, 13 to 14 KiB each, shrink to 51% to 56% with LZ4 and to about 40% with zlib.

| Where | Verdict |
|---|---|
| In each log thread | No wire change, but three times the CPU and no saving on the network. Not built. |
| Once on the leader | Chosen. It takes about 3% of a hot leader's thread, which also encrypts fewer bytes. |

## Result

The guess was wrong: compression gains no speed. In two pairs of shortened `capacity.toml` runs, the top
class's median was 40.5 and 39.3 ms with it, and 40.1 and 39.0 ms without. Turning it off on contended CPUs
made no difference either, with 31.7% against 31.1% of the second class in `overload.toml`.

I kept it for the bytes. The storm writes 3,300 to 3,500 MiB instead of 4,600 to 4,800, and with
`nearest_sites` the log crosses the wide-area network. I did not measure that placement.
