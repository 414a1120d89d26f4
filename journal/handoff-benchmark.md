# Timing a handoff across machines

## Problem

The handoff time starts on the writer's machine and ends on a reader's. Their clocks differ, and fault tests step them. The benchmark must
also run without a remote shell. The options were reasoned, not measured.

| Option | Verdict |
|---|---|
| Compare wall clocks | The error is the clock offset, which can exceed a small handoff, in either direction |
| Estimate each offset from round trips | Exact to half a round trip, but it can understate, and it drifts during a long read |
| A third process takes both times | It misses the delay of the writer's message, so it can understate |
| Signal through files on the mount | Polling adds its interval, and causes revokes in the system under test |
| **The writer takes both times** | Chosen. A reader's result arrives after its last verified byte, so the time is too long by one message and never too short |

Readers hold a long poll at the writer, so only the writer needs an open port. Local readers are processes that use the same protocol. That
leaves one code path, and a blocked reader cannot block the report.

## Content

Every byte is verified, so the generator must be much faster than the file system. Each 4 KiB page is one random page plus a 64-bit key
that depends on the seed and the page's index. Zeros, an old version and a misplaced page all differ from it, and no two pages of a file are
equal, so caches that are keyed by content gain nothing.

## Real files, and one coordinator

Generated content hid what a rebuild costs: it changed 4% of the chunks in place, whereas a real build shifts its data. `--old-file` and `--new-file` copy real files.
Readers compare one XXH3 hash of the whole file, so only the writer needs the files. A hash per block would also allow partial reads, but would add
hundreds of kilobytes to each reader's start message, inside the measured time. It was not built.

The handoff and load benchmarks each had their own joining, polling and dismissal. One coordinator now passes serialized steps and results.
`--start-spread` was at first parsed and never sent; a search for unused fields found that, and a test now reads the step.
