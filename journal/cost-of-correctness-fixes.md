# What the fixes of 0.5.0 cost the handoff

**Question.** The fixes add work to the data path: a tracepoint for each direct transfer, a second connection for renewals, pacing of slow connections,
a version check for mounted images, and the seal of write-once files. Does the handoff get slower?

**Method.** `farm_handoff.py` with its defaults (24 readers in 3 racks, 1 Gbit/s), state on tmpfs, on an idle machine with 32 AMD EPYC cores. Three alternating
runs of each commit. Every byte was verified in all six. cedc4df precedes the fixes of KB334, KB381, KB5, KB12, KB17 and KB18.

| Median (range) | ca5b182 | cedc4df |
|---|--:|--:|
| `small_ms` | 126 (125 to 127) | 114 (114 to 126) |
| `loaded_small_ms` | 551 (527 to 617) | 520 (444 to 596) |
| `loaded_small_max_ms` | 702 (638 to 1,530) | 681 (669 to 805) |
| `medium_ratio` | 2.73 (2.54 to 2.80) | 2.87 (2.86 to 2.95) |
| `dirty_ratio` | 1.28 (1.25 to 1.29) | 1.26 (1.26 to 1.37) |
| `renamed_ratio` | 2.01 (1.99 to 2.03) | 2.03 (1.98 to 2.13) |
| `paced_ratio` | 1.21 (1.19 to 1.23) | 1.21 (1.19 to 1.35) |
| `racks_ratio` | 2.71 (2.47 to 2.97) | 2.53 (2.16 to 2.55) |
| `copies_per_rack` | 3.79 (3.70 to 4.11) | 3.81 (3.40 to 3.99) |
| `slow_nodes_ratio` | 1.34 (1.33 to 3.37) | 2.03 (1.48 to 3.01) |
| `paused_nodes_ratio` | 1.38 (1.29 to 1.59) | 1.46 (1.34 to 1.86) |
| `reader_cpu_seconds_per_gb` | 6.27 (5.76 to 10.78) | 6.06 (5.99 to 6.28) |

**Result.** Only `medium_ratio` has ranges that do not overlap: it is 5% worse. The cause was not examined; the fix of KB332, which hedges fewer transfers, is the first suspect.
`slow_nodes_ratio` varies too much for three runs to show a change.
