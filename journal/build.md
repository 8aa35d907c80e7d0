# Build time

`make demo` starts with a clean build, so its duration is most of a new user's wait. The first full
build and test run took 38 CPU-minutes. User CPU time for ten random library sources, with Clang 19, one
run each on a busy machine:

| Flags | Seconds |
|---|---|
| Machine code and ThinLTO bitcode in each object | 47.4 |
| The same with a shared precompiled header (chosen) | 29.7 |
| Precompiled header, no LTO | 30.0 |
| Precompiled header, bitcode only | 24.3 |

Bitcode-only objects move code generation into the link, and every test program would repeat it.
Objects with both forms cost no more than plain ones, so only `firmdb` and `firmdb-bench` link with LTO.
The run-time gain of LTO has not been measured.

A unity build was not tried, because each source has its own names in an anonymous namespace.
`make lint` configures without the precompiled header, so clang-tidy still finds a missing `#include`.

## Tests on a machine that stalls

A passing run does not show that a test is independent of speed. So 94 tests with real processes or
files ran three times each while about 40% of their processes were stopped for 100 to 250 ms, about
once a second. One failed, and the defect was in the product: the paused site shed the queued batches
of a `COPY`, which then ended part-way. `COPY` now repeats such a batch.

Under the sanitizers, the benchmark's command tests failed because they needed a commit within 300 ms
on two shared CPUs. They now use every CPU and a class with a 4 s deadline.
