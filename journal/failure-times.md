# Measuring failures on real mounts

## Problem

Three claims had no measurement with real processes: the stall after a death, 500 clients that wait for one long flush, and the return of
disk space. The figures are in [docs/failures.md](../docs/failures.md). Every time target was met in the first complete run, so no timer
was changed, and the simulator was not needed to separate the protocol's delays from noise: each round records a baseline instead.

## Slowing the flush

| Option | Verdict |
|---|---|
| `tc` in a network namespace | Reasoned only. The most realistic, but it needs privileges and also throttles the readers unless it filters by process |
| A rate-limiting proxy | Reasoned only. The servers' own traffic would pass through it, and it is more code |
| Suspend the data servers for the whole time | A smaller acceptance test does this. The flush makes no progress, so a writer never dies with half of its chunks uploaded |
| **Suspend them whenever the upload is ahead of a constant rate** | Chosen. For a 35 s target, the first `open()` returned after 35.03, 35.09 and 35.15 s |

## 500 real mounts

A mount that had read a sample used 33 threads, with its watchdog, and 25 MB of anonymous memory. 200 mounts added 7,750 threads, which
predicted that 500 fit below `pid_max` = 32,768. They added 14,000 to 20,500, so a client without FUSE was not needed. We expected
handshake timeouts and lapsed leases at a load average above 100, and saw no lapse, lost session or extra revoke in seven runs.

## What failed

- **The benchmark hung after `SIGSTOP` of a client.** It held a descriptor on that mount and spawned `capfs dev up` to continue the client.
  The child closes its inherited descriptors before `exec`, each close sends a FUSE `FLUSH`, and the stopped daemon never answers. The
  benchmark now sends `SIGCONT` itself before it spawns anything.
- **A full cluster stayed full after the large file was removed.** The test sets `--write-back-delay=1h`, and that delay held the space.
  - First guess: after `ENOSPC`, the write-back sleeps for the whole delay before it notices the removal. A retry after 1 s left 2 of 4
    runs failing, and was dropped.
  - Logging the inode's state showed a second path. The flush had succeeded and the client had released its write bits, but the reply to
    `unlink` crossed that release and granted them again. This started a new delayed write-back, which kept the inode pinned.
  - Making the write-back urgent for a removed, closed file passed 40 of 40 runs. `close` followed by `rename` has the same crossing, and
    commit `88f36aa` fixes both.
- **An incomplete file's size.** The verifier first required the committed size and `EIO` beyond it. The client now reports one more byte,
  so the verifier accepts another size only if the last byte fails with `EIO`.

## Can the tests fail?

With the collector's deletion removed, the four `HealingTest` cases that expect deletion failed; one server used 101 MB for 38 MB of live
data. With the scrubber idle, `ScrubTest` failed.
