# KB142 and KB25: a flush flooded its own uplink

Found by an independent stress test, run by a model, as the probable cause of KB25. On an uplink of 100 Mbit/s with a queue of 30
packets, a flush made the link drop a quarter of all packets. Thin connections then backed off for over 15 s: leases lapsed, and a
benchmark lost readers.

**Cause.** 32 uploads ran on as many connections, with the host's congestion control. BBR does not back off after a loss.

**Fix.** A client's connections use CUBIC. Each upload that takes over 500 ms lowers the number of concurrent ones, down to 6.

| Concurrent uploads | Loss with BBR | Loss with CUBIC |
|---|---|---|
| 32 | 26% | 11% |
| 12; 8 with BBR | 18% | 7% |
| 6; 4 with BBR | 19% | 5% |
| 3; 2 with BBR | 19% | 3% |

Each figure is one run of 150 MiB, which took 13 to 16 s. Both changes together gave 4 to 5%.

**Wrong guess.** Bounding the bytes in flight alone: with BBR, two uploads still lost 19%.

**Cost.** If servers need over 500 ms for a chunk whatever the load, a client has only 6 MiB in flight. With 400 ms for each `fdatasync`, a
flush of 250 MiB took 16.4 instead of 7.0 s. CUBIC is slower than BBR on a path with random loss, which was not measured.

**Remains.** Many files of up to 16 MiB still use 32 more uploads. A host that does not permit CUBIC keeps its default.

**Tests.** `flush_floods_own_uplink.py`, `SlowUplinkTest`, `flush_silences_benchmark_readers.py`. The last one runs alone, because a busy machine
exceeded its timeout with and without the fix.
