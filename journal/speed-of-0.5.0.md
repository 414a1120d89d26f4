# The speed of 0.5.0: every run

## The release: bbc365a

Against ca5b182, which precedes the work on speed, the shaped handoffs and the reads of large files gained. The synced write and the file that stays open gained nothing, and most targets are missed. No run of capfs had a wrong byte or a failed call.
**Worse than ca5b182:** the CPU time of fsbench's handoff (65 s against 58, with disjoint ranges), and that of `dd`'s reader (2.88 s/GB against 2.50 in an earlier series).
**Worse than [572965f](#before-the-last-changes-572965f),** on another machine: that reader (2.09), `paced_ratio` (0.34 against 0.26) and the image with one reader (4.86 s against 4.19, within its range). The [page prefetch](page-prefetch.md) costs CPU time; these runs were not profiled.

[Performance](../docs/performance.md) has the commands. Each series had a new, otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB and Linux 6.18, on a shared host, with all state on tmpfs.

1. fsbench: beb1ca9, a local directory, MooseFS and SeaweedFS in turn. The host delayed beb1ca9's runs by 21, 75 and 3 CPU-seconds; only the last resembles [its first figures](baseline.md).
2. `farm_handoff.py` and fsbench: ca5b182 and bbc365a, alternately.
3. The other benchmarks: bbc365a alone, for lack of time. The host delayed the second round of the real tools and the cold opens by 141 CPU-seconds.

Before series 2 and 3, a temporary file touched most of the machine's memory, because the first access to a page is slow. Series 1 lacked that, which may have slowed its first round.
The fixes of KB535 and KB536 and a change to the placement of spares followed bbc365a, and were not timed. A cell lists the runs in order, and then their median.

### Shaped links

| Figure | ca5b182 | bbc365a | Target |
|---|---:|---:|---:|
| `small_ms` | 127; 125; 119: **125** | 65; 67; 62: **65** | 50: **missed** |
| `loaded_small_ms` | 620; 595; 536: **595** | 227; 185; 199: **199** | 100: **missed** |
| `loaded_small_max_ms` | 1,174; 775; 637: **775** | 253; 208; 237: **237** | 200: **missed** |
| `medium_ratio` | 2.49; 2.70; 3.01: **2.70** | 2.28; 2.30; 2.26: **2.28** | 2.2: **missed** |
| `dirty_ratio` | 1.25; 1.30; 1.32: **1.30** | 1.26; 1.25; 1.25: **1.25** | 1.1: **missed** |
| `renamed_ratio` | 1.97; 1.98; 2.04: **1.98** | 1.46; 1.17; 1.18: **1.18** | 1.1: **missed** |
| `paced_ratio` | 1.19; 1.22; 1.21: **1.21** | 0.39; 0.34; 0.34: **0.34** | 0.1: **missed** |
| `racks_ratio` | 1.97; 2.07; 2.13: **2.07** | 1.27; 1.26; 1.29: **1.27** | 1.2: **missed** |
| `copies_per_rack` | 3.17; 3.52; 3.39: **3.39** | 1.03; 1.04; 1.03: **1.03** | 1.2 |
| `slow_nodes_ratio` | 2.43; 2.78; 1.46: **2.43** | 1.31; 1.30; 1.42: **1.31** | 1.25: **missed** |
| `paused_nodes_ratio` | 1.55; 1.70; 1.58: **1.58** | 1.27; 1.27; 1.29: **1.27** | 1.25: **missed** |
| `small_max_ms` | 161; 148; 156: **156** | 102; 105; 103: **103** |  |
| `reader_cpu_seconds_per_gb` | 10.36; 6.80; 6.70: **6.80** | 7.58; 7.67; 7.65: **7.65** |  |

| `handoff_by_size.py`: bytes | Renamed, ms | Kept open, ms | Size / link rate, ms |
|---|---:|---:|---:|
| 4,000 | 13.0; 15.1; 14.3: **14.3** | 17.3; 19.7; 18.6: **18.6** | 0.032 |
| 100,000 | 17.2; 19.0; 19.1: **19.0** | 22.4; 26.2; 25.9: **25.9** | 0.8 |
| 1,000,000 | 71.7; 64.7; 60.2: **64.7** | 69.8; 65.3; 66.4: **66.4** | 8 |
| 10,000,000 | 333.4; 353.6; 330.5: **333.4** | 305.5; 283.0; 302.5: **302.5** | 80 |
| 100,000,000 | 1,914.3; 1,686.4; 1,672.2: **1,686.4** | 1,114.6; 1,121.3; 1,091.1: **1,114.6** | 800 |
| 1,000,000,000 | 13,765.0; 14,979.3; 14,846.8: **14,846.8** | 10,277.9; 10,270.3; 10,593.5: **10,277.9** | 8000 |

| 10 Gbit/s and 2 ms | bbc365a | Target |
|---|---:|---:|
| 4 KB by rename, ms | 13.7; 14.6; 14.2: **14.2** | 15 |
| 1 MB by rename, ms | 64; 63; 68: **64** | 25: **missed** |
| 10 MB by rename, ms | 101; 108; 104: **104** | 50: **missed** |
| 6% of the files of a loop-mounted 2 GiB ext4 image, s | 4.86; 5.54; 4.48: **4.86** | 4: **missed** |
| The same with 24 readers, s | 18.9; 18.0; 18.9: **18.9** |  |

The readers read 3,688 files of the image, which took 1.06 to 1.37 s locally. With 24 readers, ca5b182 took 25.8 and 18.4 s in an earlier series, so the loss of 572965f is gone.

### Tools and cold opens

| Figure; times are over a local directory's | bbc365a | Target |
|---|---:|---:|
| Cold `tar -x` | 1.28; 0.97; 1.06: **1.06** | 1.5 |
| Cold `fsck.erofs --extract` | 1.19; 1.50; 1.14: **1.19** | 3 |
| `tar -c` | 5.03; 4.54; 4.49: **4.54** | 3.5: **missed** |
| `mkfs.ext4 -d` | 6.63; 5.77; 5.32: **5.77** | 3.5: **missed** |
| `mkfs.erofs` | 6.30; 6.64; 6.64: **6.64** | 3.5: **missed** |
| `tar -c`, spooled, with the flush | 1.16; 1.22; 1.36: **1.22** | 1.7 |
| `mkfs.ext4 -d`, spooled, with the flush | 1.25; 1.26; 1.28: **1.26** | 1.7 |
| `mkfs.erofs`, spooled, with the flush | 1.19; 1.20; 1.36: **1.20** | 1.7 |
| CPU-seconds per GB for `dd` of a tar file: writer | 4.16; 4.40; 3.86: **4.16** | 3.5: **missed** |
| Three data servers | 4.15; 4.33; 3.85: **4.15** | 2.4: **missed** |
| Reader | 2.88; 2.94; 2.71: **2.88** | 1.7: **missed** |

| Case, ms | Local writer | Writer | Flush | Local reader | Reader |
|---|---:|---:|---:|---:|---:|
| `random` | 181; 224; 183: **183** | 297; 345; 318: **318** | 14; 26; 16: **16** | 65; 83; 76: **76** | 156; 135; 119: **135** |
| `dd` | 251; 218; 187: **218** | 298; 313; 288: **298** | 19; 24; 12: **19** | 89; 90; 70: **89** | 129; 128; 124: **128** |
| `tar` | 469; 502; 395: **469** | 2,359; 2,279; 1,774: **2,279** | 14; 19; 12: **14** | 568; 646; 511: **568** | 727; 629; 543: **629** |
| `cp` | 231; 182; 178: **182** | 300; 284; 257: **284** | 25; 16; 16: **16** | 224; 227; 180: **224** | 239; 232; 225: **232** |
| `cat` | 480; 245; 255: **255** | 1,075; 866; 833: **866** | 23; 22; 17: **22** | 981; 351; 315: **351** | 665; 612; 546: **612** |
| `zstd` | 361; 367; 317: **361** | 420; 419; 400: **419** | 8; 13; 8: **8** | 348; 349; 321: **348** | 449; 332; 332: **332** |
| `ext4` | 1,341; 1,489; 1,218: **1,341** | 8,894; 8,585; 6,477: **8,585** | 8; 8; 5: **8** | 1,883; 2,170; 1,867: **1,883** | 4,060; 5,365; 2,611: **4,060** |
| `erofs` | 873; 884; 727: **873** | 5,497; 5,871; 4,824: **5,497** | 32; 147; 247: **147** | 191; 147; 170: **170** | 227; 220; 194: **220** |
| `squashfs` | 644; 685; 560: **644** | 776; 791; 651: **776** | 9; 9; 9: **9** | 683; 638; 569: **638** | 677; 665; 626: **665** |
| `qcow2` | 294; 306; 233: **294** | 712; 648; 630: **648** | 19; 24; 16: **19** | 260; 239; 208: **239** | 300; 284; 262: **284** |
| `sparse` | 239; 278; 281: **278** | 367; 375; 305: **367** | 18; 15; 14: **15** | 262; 266; 245: **262** | 280; 299; 279: **280** |
| `bfd` | 575; 481; 391: **481** | 2,021; 2,187; 1,697: **2,021** | 61; 58; 59: **59** | 259; 243; 242: **243** | 338; 393; 282: **338** |
| `lld` | 605; 326; 254: **326** | 339; 424; 332: **339** | 7; 8; 7: **7** | 97; 93; 89: **93** | 113; 117; 113: **113** |
| `tar`, spooled | 407; 380; 400: **400** | 424; 418; 483: **424** | 48; 45; 61: **48** | 553; 535; 678: **553** | 512; 554; 527: **527** |
| `ext4`, spooled | 1,338; 1,217; 1,259: **1,259** | 1,644; 1,507; 1,576: **1,576** | 34; 32; 37: **34** | 2,242; 1,867; 1,984: **1,984** | 2,905; 1,872; 1,978: **1,978** |
| `erofs`, spooled | 842; 735; 777: **777** | 897; 796; 942: **897** | 106; 83; 118: **106** | 178; 145; 147: **147** | 259; 181; 189: **189** |

Against ca5b182's medians below, from another machine, the writers of `dd`, `tar`, `ext4`, `erofs`, `squashfs` and `sparse` are 1 to 13% slower, with overlapping ranges except for `dd`. So "no tool is slower" is **not shown**. No reader is slower.

| 16 shards, 500 clients, 20,000 opens/s | bbc365a | Target |
|---|---:|---:|
| Cores of the five servers together | 4.49; 5.09; 4.74: **4.74** | 5 |
| p99 of an open, ms | 2.72; 23.59; 5.31: **5.31** | 10 |
| Cores of all clients together | 9.62; 10.99; 10.03: **10.03** | 4.5: **missed** |
| Log writes per second | 309; 318; 307: **309** |  |

No lease lapsed.

### Other systems

| fsbench | bbc365a | ca5b182 | beb1ca9 | MooseFS | SeaweedFS | Local |
|---|---:|---:|---:|---:|---:|---:|
| Handoff to 8 readers, with the write, s | 3.06; 3.15; 3.21: **3.15** | 3.38; 3.42; 3.32: **3.38** | 6.01; 4.60; 3.37: **4.60** | 5.61; 5.10; 5.26: **5.26** | 5.10; 4.18; 4.20: **4.20** | 0.93; 0.83; 0.81: **0.83** |
| Its CPU time in all processes, s | 64; 65; 66: **65** | 59; 58; 58: **58** | 135; 69; 61: **69** | 56; 55; 54: **55** | 60; 54; 55: **55** |  |
| The handoff while the writer keeps the file open, s | 3.06; 3.11; 3.09: **3.09** |  | 5.24; 4.71; 2.90: **4.71** | 5.56; 5.17; 5.23: **5.23** |  |  |
| Write with `fsync`, MB/s | 966; 885; 893: **893** | 868; 922; 818: **868** | 509; 676; 935: **676** | 407; 429; 428: **428** | 384; 612; 627: **612** | 1,903; 1,368; 2,091: **1,903** |
| Cold read, MB/s | 2,549; 2,206; 2,101: **2,206** | 902; 1,000; 955: **955** | 810; 906; 1,077: **906** | 796; 798; 836: **798** | 273; 571; 468: **468** | 4,655; 3,382; 4,616: **4,616** |
| Warm read, MB/s | 5,864; 5,802; 4,978: **5,802** | 1,724; 1,615; 1,713: **1,713** | 1,691; 2,060; 1,702: **1,702** | 4,728; 4,483; 5,519: **4,728** | 514; 607; 572: **572** | 5,588; 4,816; 5,905: **5,588** |
| Open, read and close on 8 mounts, cold, per s | 12,820; 11,946; 11,588: **11,946** |  | 2,353; 2,221; 2,923: **2,353** | 8,005; 7,763; 8,505: **8,005** |  |  |
| The same, warm | 59,753; 55,011; 53,972: **55,011** |  | 8,547; 6,193; 9,034: **8,547** | 11,841; 11,824; 12,417: **11,841** |  |  |
| On 4 threads of one mount, cold | 7,053; 6,919; 7,116: **7,053** |  | 1,317; 1,267; 1,601: **1,317** | 4,497; 4,367; 4,422: **4,422** |  |  |
| The same, warm | 40,553; 42,448; 38,699: **40,553** |  | 2,206; 2,417; 2,567: **2,417** | 5,664; 5,637; 5,613: **5,637** |  |  |
| Create, files/s | 495; 443; 472: **472** |  | 417; 421; 513: **421** | 324; 309; 335: **324** |  |  |
| Create with `fsync`, files/s | 314; 263; 318: **314** |  | 238; 231; 288: **238** | 314; 302; 332: **314** |  |  |
| Overwrite of 128 MiB that 8 readers have cached, s | 0.54; 0.52; 0.50: **0.52** |  | 0.74; 0.60; 0.44: **0.60** | 1.16; 1.05; 1.07: **1.07** |  |  |
| `ping_pong`, per s | 618; 567; 510: **567** |  | 217; 188; 220: **217** | 11,136; 11,376; 11,148: **11,148** |  |  |

MooseFS's `ping_pong` had 33,409, 34,127 and 33,446 wrong reads. SeaweedFS was faster than in the series of 572965f, so the ratios to it fell although capfs's handoff did not slow down.
Creates are half as fast as [at 5dd80dd](speed-before-0.5.0.md#state-on-tmpfs), where they were batched by default.

## Before the last changes: 572965f

Commit 572965f against ca5b182, which precedes the work on speed. Handoffs by rename, racks, readers with small calls and spooled writers gained. Most targets are missed.
**24 readers of a mounted image were slower than before** (see the later change below), and large transfers over loopback gained nothing. No run had a wrong byte or a failed call.

### Method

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

### Links of 1 Gbit/s, 24 readers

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

### Links of 10 Gbit/s with a round trip of 2 ms

| One reader | ca5b182 | 572965f | Target |
|---|---:|---:|---:|
| 4 KB by rename, ms | 25.4, 25.7, 23.9: **25.4** | 14, 15.5, 13.6: **14.0** | 15 |
| 1 MB by rename, ms | 82.4, 89.7, 81.6: **82** | 63.3, 61.9, 61.7: **62** | 25: **missed** |
| 10 MB by rename, ms | 114.3, 118.9, 116: **116** | 106.6, 98.7, 90.5: **99** | 50: **missed** |
| 6% of the files of a loop-mounted 2 GiB ext4 image, s | 17.5, 14.74, 15.31: **15.3** | 6.16, 3.7, 4.19: **4.19** | 4: **missed** |
| The image with 24 readers, s (two runs) | 25.78, 18.43 | 40.35, 34.14 | No slower: **missed** |

The image's figures precede commit 33978b5, which [prefetches no image with more than 4 readers](image-prefetch.md) because of this loss. These series were not repeated with it.

### Real tools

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

### fsbench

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
