#!/usr/bin/python3
"""Times small durable writes while other processes read 4 MiB segments from the same disk.

Usage: measure_syncs.py DIRECTORY. journal/late-locks.md has the results.
"""

import mmap
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

SEGMENT_BYTES = 4 << 20
RUN_SECONDS = 1.2
# Pairs of the step's size in KiB, and the pause as a multiple of the step's queueing delay.
VARIANTS = ((4096, 0), (128, 0), (128, 4), (128, 8), (64, 8))


def read_segments(path: str, step_bytes: int, pause_factor: int, end_time: float) -> int:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    buffer = mmap.mmap(-1, step_bytes)
    byte_count = 0
    min_latency = float("inf")
    while (started_at := time.monotonic()) < end_time:
        byte_count += os.preadv(descriptor, [buffer], byte_count % SEGMENT_BYTES)
        latency = time.monotonic() - started_at
        min_latency = min(min_latency, latency)
        if pause_factor > 0 and latency > 2 * min_latency:
            time.sleep(min(pause_factor * (latency - 2 * min_latency), 0.02))
    return byte_count


def time_syncs(path: str, end_time: float) -> list[float]:
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    block = mmap.mmap(-1, 8192)
    latencies_ms = []
    while (started_at := time.monotonic()) < end_time:
        os.pwrite(descriptor, block, 0)
        latencies_ms.append((time.monotonic() - started_at) * 1000)
        time.sleep(0.001)
    os.close(descriptor)
    return sorted(latencies_ms)


def measure_variant(segment: str, log: str, reader_count: int, step_kib: int, factor: int) -> None:
    end_time = time.monotonic() + RUN_SECONDS
    with ProcessPoolExecutor(reader_count) as executor:
        readers = [
            executor.submit(read_segments, segment, step_kib << 10, factor, end_time)
            for _ in range(reader_count)
        ]
        latencies_ms = time_syncs(log, end_time)
    read_mib = sum(reader.result() for reader in readers) >> 20
    print(
        f"{reader_count} readers, {step_kib} KiB, pause x{factor}: "
        f"{read_mib / RUN_SECONDS:.0f} MiB/s; sync p50 {latencies_ms[len(latencies_ms) // 2]:.1f}, "
        f"p99 {latencies_ms[len(latencies_ms) * 99 // 100]:.1f} ms"
    )


def main() -> None:
    with (
        tempfile.NamedTemporaryFile(dir=sys.argv[1], buffering=0) as segment,
        tempfile.NamedTemporaryFile(dir=sys.argv[1]) as log,
    ):
        segment.write(os.urandom(SEGMENT_BYTES))
        os.fsync(segment.fileno())
        for reader_count in (1, 3, 36):
            for variant in VARIANTS:
                measure_variant(segment.name, log.name, reader_count, *variant)


if __name__ == "__main__":
    main()
