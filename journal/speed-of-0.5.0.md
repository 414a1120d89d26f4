# The speed of 0.5.0: every run

Commit 572965f against ca5b182, which precedes the work on speed. Handoffs by rename, racks, readers with small calls and spooled writers gained. Most targets are missed.
**24 readers of a mounted image were slower than before** (see the later change below), and large transfers over loopback gained nothing. No run had a wrong byte or a failed call.

## Method

Each of three series had a new, otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB and Linux 6.18, on a shared host, with all state on tmpfs.

1. `farm_handoff.py`: ca5b182 and the intermediate commit f530da4, alternately.
2. The other benchmarks: ca5b182 and 572965f, alternately. A time limit cut the third round short. The host delayed the first run of ca5b182, with the other systems', by 229 CPU-seconds.
3. 572965f alone: `farm_handoff.py`, and the third run of `delayed_handoff.py`, of `mounted_image.py` with one reader (3,781 files instead of 3,495) and of fsbench.

```sh
export TMPDIR=/dev/shm     # a tmpfs of 80 GB
cmake --build build --target delay_switch
benchmarks/farm_handoff.py build/bin/capfs
benchmarks/delayed_handoff.py build/bin/capfs build/bin/delay_switch --publications rename
benchmarks/mounted_image.py build/bin/capfs build/bin/delay_switch     # also with --readers 24
benchmarks/real_tools_handoff.py build/bin/capfs
benchmarks/real_tools_handoff.py build/bin/capfs --cases tar ext4 erofs --write-once
benchmarks/real_tools_handoff.py build/bin/capfs --cases tar ext4 erofs --write-once --options "--compression on --spooled-programs tar,mkfs.*"
scripts/benchmark-system.sh "$peers" capfs fsbench --workloads=handoff,sequential     # also moosefs and seaweedfs
```

A cell lists the runs in order, and then their median.

## Links of 1 Gbit/s, 24 readers

| Figure | ca5b182 | f530da4 | 572965f | Target |
|---|---:|---:|---:|---:|
| `small_ms` | 127.5, 123.1, 115.4: **123** | 58.3, 61.7, 61.3: **61** | 78.4, 61.6, 62.8: **63** | 50: **missed** |
| `loaded_small_ms` | 587, 512, 497: **512** | 310, 459, 353: **353** | 538, 260, 260: **260** | 100: **missed** |
| `loaded_small_max_ms` | 1452, 737, 800: **800** | 472, 719, 484: **484** | 1496, 401, 426: **426** | 200: **missed** |
| `medium_ratio` | 2.58, 2.85, 2.68: **2.68** | 2.32, 2.37, 2.46: **2.37** | 2.33, 2.31, 2.32: **2.32** | 2.2: **missed** |
| `dirty_ratio` | 1.31, 1.32, 1.26: **1.31** | 1.24, 1.25, 1.24: **1.24** | 1.29, 1.22, 1.26: **1.26** | 1.1: **missed** |
| `renamed_ratio` | 2, 2.05, 2.04: **2.04** | 1.2, 1.18, 1.21: **1.20** | 1.09, 1.17, 1.22: **1.17** | 1.1: **missed** |
| `paced_ratio` | 1.27, 1.2, 1.19: **1.20** | 0.25, 0.27, 0.26: **0.26** | 0.26, 0.24, 0.29: **0.26** | 0.1: **missed** |
| `racks_ratio` | 2.88, 2.29, 2.17: **2.29** | 1.27, 1.24, 1.24: **1.24** | 1.27, 1.23, 1.25: **1.25** | 1.2: **missed** |
| `copies_per_rack` | 3.62, 3.63, 3.34: **3.62** | 1.04, 1.04, 1.04: **1.04** | 1.05, 1.04, 1.03: **1.04** | 1.2 |
| `slow_nodes_ratio` | 1.42, 1.41, 1.41: **1.41** | 1.48, 1.48, 1.54: **1.48** | 1.3, 1.56, 1.45: **1.45** | 1.25: **missed** |
| `paused_nodes_ratio` | 1.39, 1.29, 1.31: **1.31** | 1.35, 1.39, 1.4: **1.39** | 1.29, 1.26, 1.34: **1.29** | 1.25: **missed** |
| `reader_cpu_seconds_per_gb` | 10.99, 7.11, 5.95: **7.11** | 6.38, 6.96, 6.37: **6.38** | 9.55, 7.01, 6.85: **7.01** |  |

Slow and paused nodes gained nothing. An earlier series of ca5b182 had a `slow_nodes_ratio` of 3.33 (1.52 to 3.55), which did not recur.
The profiles of the misses are in the entries on [small files](small-handoffs.md), [the link window](link-window.md), [subscriptions](subscriptions.md), [the swarm](swarm-scheduler.md) and [slow data servers](slow-data-servers.md).

## Links of 10 Gbit/s with a round trip of 2 ms

| One reader | ca5b182 | 572965f | Target |
|---|---:|---:|---:|
| 4 KB by rename, ms | 25.4, 25.7, 23.9: **25.4** | 14, 15.5, 13.6: **14.0** | 15 |
| 1 MB by rename, ms | 82.4, 89.7, 81.6: **82** | 63.3, 61.9, 61.7: **62** | 25: **missed** |
| 10 MB by rename, ms | 114.3, 118.9, 116: **116** | 106.6, 98.7, 90.5: **99** | 50: **missed** |
| 6% of the files of a loop-mounted 2 GiB ext4 image, s | 17.5, 14.74, 15.31: **15.3** | 6.16, 3.7, 4.19: **4.19** | 4: **missed** |
| The image with 24 readers, s (two runs) | 25.78, 18.43 | 40.35, 34.14 | No slower: **missed** |

The image's figures precede commit 33978b5, which [prefetches no image with more than 4 readers](image-prefetch.md) because of this loss. These series were not repeated with it.

## Real tools

Each time is a ratio to the same tool on a local directory in the same run. The local `tar -c` of ca5b182's second run was an outlier, at 1,274 ms against 384 and 391.

| Figure | ca5b182 | 572965f | Target |
|---|---:|---:|---:|
| Cold `tar -x` | 5.87, 4.62, 4.14: **4.62** | 1.16, 1.2, 0.95: **1.16** | 1.5 |
| Cold `fsck.erofs --extract` | 21, 20.05, 17.82: **20.1** | 1.4, 1.87, 1.92: **1.87** | 3 |
| `tar -c` | 9.13, 1.49, 5.3: **5.30** | 4.36, 4.18, 5.26: **4.36** | 3.5: **missed** |
| `mkfs.ext4 -d` | 9.94, 6.16, 7.36: **7.36** | 8.78, 7.48, 7.45: **7.48** | 3.5: **missed** |
| `mkfs.erofs` | 6.23, 6.73, 7.51: **6.73** | 6.23, 7.96, 8.67: **7.96** | 3.5: **missed** |
| `tar -c`, write-once, with the flush |  | 7.35, 4.86, 5.65: **5.65** | 1.7: **missed** |
| `mkfs.ext4 -d`, write-once, with the flush |  | 5.45, 6.05, 6.63: **6.05** | 1.7: **missed** |
| `mkfs.erofs`, write-once, with the flush |  | 6.14, 6.89, 6.97: **6.89** | 1.7: **missed** |
| `tar -c`, write-once and spooled, with the flush (two runs) |  | 1.27, 1.04: **1.16** | 1.7 |
| `mkfs.ext4 -d`, write-once and spooled, with the flush (two runs) |  | 1.2, 1.32: **1.26** | 1.7 |
| `mkfs.erofs`, write-once and spooled, with the flush (two runs) |  | 1.27, 1.64: **1.46** | 1.7 |
| CPU-s per GB for `dd` of a tar file: writer | 5.5, 5.38, 5.23: **5.38** | 4.02, 4.1, 3.99: **4.02** | 3.5: **missed** |
| CPU-s per GB for `dd` of a tar file: three data servers | 4.78, 5, 4.77: **4.78** | 4.14, 4.16, 3.88: **4.14** | 2.4: **missed** |
| CPU-s per GB for `dd` of a tar file: reader | 2.57, 2.5, 2.5: **2.50** | 2.38, 2.05, 2.09: **2.09** | 1.7: **missed** |

All 13 cases verified in every run. The target that none is slower is **missed** by the marked medians. Only `dd`'s writer has disjoint ranges.
The writers of `random` and `dd` and the readers of `dd` and `qcow2` are slower in every pair of runs. A writer's time excludes the flush.

| Case, ms | Writer, ca5b182 | 572965f | Reader, ca5b182 | 572965f |
|---|---:|---:|---:|---:|
| `random` | 333, 332, 297: **332** | 482, 356, 331: **356** (slower) | 236, 295, 198: **236** | 292, 208, 231: **231** |
| `dd` | 285, 275, 268: **275** | 321, 309, 294: **309** (slower) | 214, 189, 198: **198** | 280, 266, 210: **266** (slower) |
| `tar` | 3507, 1896, 2073: **2,073** | 2256, 2073, 2206: **2,206** (slower) | 3172, 2516, 2160: **2,516** | 701, 642, 638: **642** |
| `cp` | 386, 339, 307: **339** | 299, 279, 297: **297** | 471, 405, 378: **405** | 318, 232, 304: **304** |
| `cat` | 1426, 942, 1080: **1,080** | 1280, 983, 1046: **1,046** | 934, 727, 833: **833** | 702, 703, 668: **702** |
| `zstd` | 606, 420, 405: **420** | 449, 430, 416: **430** (slower) | 490, 485, 373: **485** | 408, 339, 360: **360** |
| `ext4` | 13593, 7589, 7462: **7,589** | 9963, 7568, 7565: **7,568** | 5795, 5351, 4050: **5,351** | 5370, 4638, 4656: **4,656** |
| `erofs` | 6096, 4553, 5286: **5,286** | 4651, 5589, 6250: **5,589** (slower) | 3906, 3309, 2655: **3,309** | 242, 262, 316: **262** |
| `squashfs` | 825, 744, 741: **744** | 950, 720, 667: **720** | 824, 840, 754: **824** | 677, 602, 641: **641** |
| `qcow2` | 860, 729, 732: **732** | 773, 676, 631: **676** | 315, 292, 271: **292** | 327, 311, 316: **316** (slower) |
| `sparse` | 486, 364, 334: **364** | 406, 350, 324: **350** | 883, 693, 754: **754** | 361, 284, 366: **361** |
| `bfd` | 2338, 2113, 1914: **2,113** | 3527, 2044, 2130: **2,130** (slower) | 667, 627, 609: **627** | 368, 344, 318: **344** |
| `lld` | 458, 392, 400: **400** | 570, 428, 362: **428** (slower) | 303, 229, 222: **229** | 123, 118, 111: **118** |

See [spooled writes](spooled-writes.md), [the page cache](page-cache-for-large-files.md) and [cycles per byte](cycles-per-byte.md).

## fsbench

CephFS was not run: it was not the fastest in any of these workloads before, although it used the least CPU time (39.5 s). The ratios are to the better median of the other two systems, and above 1 they favor capfs.

| Workload | ca5b182 | 572965f | MooseFS | SeaweedFS | Ratio, ca5b182 | 572965f | Target |
|---|---:|---:|---:|---:|---:|---:|---:|
| Handoff, total s | 4.06, 3.22, 3.01: **3.22** | 3.35, 3.57, 2.83: **3.35** | 11.4, 6.23, 6.09: **6.23** | 9.54, 6.17, 4.69: **6.17** | 1.92 | 1.84 | 2: **missed** |
| Handoff, CPU s | 54.2, 53.6, 52.8: **54** | 57.8, 60.8, 54.4: **58** | 121.3, 59.2, 57.8: **59** | 108, 64.7, 57.4: **65** | 1.10 | 1.02 |  |
| Write with `fsync`, MB/s | 1051, 933, 967: **967** | 909, 905, 988: **909** | 227, 401, 394: **394** | 222, 499, 586: **499** | 1.94 | 1.82 | 2: **missed** |
| Cold read, MB/s | 1373, 911, 1139: **1,139** | 757, 950, 1204: **950** | 317, 760, 798: **760** | 263, 600, 642: **600** | 1.50 | 1.25 | 2.2: **missed** |
| Warm read, MB/s | 2171, 1392, 1790: **1,790** | 1630, 1537, 1796: **1,630** | 5259, 4855, 5597: **5,259** | 505, 571, 626: **571** | 0.34 | 0.31 | 1: **missed** |

Every median of 572965f is worse than that of ca5b182. The ranges overlap, except for the CPU time. The other systems were slower than in an earlier series
(SeaweedFS: 4.91 s and 566 MB/s; MooseFS: 855 MB/s cold), against which the first ratios are 1.5, 1.6 and 1.1.
