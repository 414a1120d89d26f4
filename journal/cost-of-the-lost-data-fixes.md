# Cost of the fixes for lost data

Commit 0639e3b was compared with 0.5.0 (996bf52). Handoffs on healthy links and the tools' write times changed little. Three things were worse in every run:
a cold read with `dd` by 38%, the data servers' CPU time for a write with `dd` by 22%, and the handoff beside slow nodes by 12%.
Nothing was bisected or profiled, so **each cause below is a guess from the changes**. Later commits are not measured.

## Method

The two binaries alternated on an otherwise idle 32-core machine (virtual, AMD EPYC), three times each, with the same scripts, no warm-up and all state on a tmpfs.

```sh
export TMPDIR=/dev/shm
benchmarks/farm_handoff.py "$capfs" --scenarios small medium dirty renamed slow_nodes paused_nodes
benchmarks/real_tools_handoff.py "$capfs" --cases dd tar ext4 erofs --input-directory /dev/shm/input
"$capfs" dev up "$cluster" --mounts 2
WORKLOADS=tree FILE_COUNT=2000 scripts/benchmark-tools.sh "$cluster/mnt/0" "$cluster/mnt/1"
"$capfs" dev down "$cluster"
benchmarks/metadata_scale.py "$capfs" 16,500,20000
```

A cell is the median and the range, and lower is better. A change is bold if every new run was worse than every run of 0.5.0. No finished run had a wrong byte or a failed call.

- The first run of 0.5.0 was the machine's first load, and some of its handoffs were slow. Its real tools, which also created the inputs, exceeded this comparison's timeout of 50 s.
  So that table has **two runs of 0.5.0**, and its changes are against their mean.
- In the third run of 0639e3b, the cores waited 146 s in all for the host, against 2 to 13 s in the other runs. That run has the worst `rm -r`, `sha256sum` and p99.

## Handoff to 24 readers

A figure without a unit is the handoff time over size / link rate.

| Figure | 0.5.0 | 0639e3b | Change |
|---|--:|--:|--:|
| 1 MB by rename, ms | 62.1 (58.7-70.6) | 62.1 (59.8-64.3) | 0% |
| The slowest of those, ms | 120 (95-138) | 102 (100-127) | -15% |
| 1 MB beside a transfer of 500 MB, ms | 213 (172-476) | 181 (176-243) | -15% |
| The slowest of those, ms | 348 (276-978) | 264 (216-276) | -24% |
| 50 MB by rename | 2.32 (2.31-2.32) | 2.31 (2.29-2.34) | 0% |
| 500 MB that the writer keeps open | 1.23 (1.22-1.29) | 1.24 (1.24-1.25) | +1% |
| Its readers' CPU-seconds per GB | 7.16 (6.91-9.63) | 7.15 (7.03-7.35) | 0% |
| 500 MB by rename, with `capfs warm --follow` | 1.17 (1.16-1.52) | 1.19 (1.19-1.30) | +2% |
| 500 MB, open, with slow nodes | 1.30 (1.29-1.30) | 1.46 (1.39-1.59) | **+12%** |
| 500 MB, open, with paused nodes | 1.27 (1.25-1.27) | 1.33 (1.26-1.35) | +5% |

The loss with slow nodes probably comes from [KB611](bugs/kb611-data-server-overload-does-not-end.md): a client backs off its pings, and sends a busy server no hedge and no scattered write.
The later failover would also explain the two slower runs with paused nodes.

## Real tools

| Figure | 0.5.0 | 0639e3b | Change |
|---|--:|--:|--:|
| Write with `dd`, ms | 264; 279 | 286 (276-295) | +5% |
| `tar -c`, ms | 2065; 3509 | 2115 (2084-2211) | -24% |
| `mkfs.ext4 -d`, ms | 8391; 9567 | 7938 (7815-8662) | -12% |
| `mkfs.erofs`, ms | 4374; 5740 | 5362 (5266-5961) | +6% |
| Cold read with `dd`, ms | 112; 113 | 155 (137-162) | **+38%** |
| Cold `tar -x`, ms | 662; 738 | 613 (604-619) | -12% |
| Cold `sha256sum` of the ext4 image, ms | 2816; 3253 | 3842 (2637-4347) | +27% |
| Cold `fsck.erofs --extract`, ms | 201; 208 | 227 (185-236) | +11% |
| CPU-seconds per GB: writer, `dd` | 3.80; 3.87 | 3.98 (3.95-3.99) | **+4%** |
| Reader, `dd` | 2.63; 2.65 | 3.03 (2.82-3.04) | **+15%** |
| Data servers, write with `dd` | 3.87; 3.98 | 4.77 (4.65-4.79) | **+22%** |
| Data servers, `tar -c` | 3.81; 4.54 | 4.52 (4.51-4.64) | +8% |
| Data servers, `mkfs.ext4` | 2.66; 2.70 | 3.00 (2.96-3.04) | **+12%** |
| Data servers, `mkfs.erofs` | 5.49; 6.21 | 7.37 (7.01-7.84) | **+26%** |

The primary now checks each chunk's digest before it stores the chunk (6226248), which probably explains the data servers' CPU time.
The cold read with `dd` probably pays for KB611's rule that a client opens further connections only under load, or for the limit of 32 concurrent reads in a server.
The slower readers of the two images may have the same cause, but their ranges overlap. The numbers of FUSE requests did not change.

## A source tree of 2,000 files

The cold rows use the second mount.

| Figure | 0.5.0 | 0639e3b | Change |
|---|--:|--:|--:|
| Untar, ms | 4797 (4562-5011) | 5116 (4564-5131) | +7% |
| `rm -r`, ms | 4256 (4069-4335) | 4300 (4041-5105) | +1% |
| `git status` that refreshes the index, ms | 672 (623-733) | 673 (561-678) | 0% |
| First `find`, ms | 139 (124-166) | 141 (109-178) | +1% |
| First `git status`, ms | 69 (65-69) | 63 (59-71) | -9% |
| First `make`, ms | 119 (117-120) | 126 (111-129) | +6% |
| First `grep`, ms | 252 (233-256) | 235 (234-307) | -7% |
| Repeated `find`, ms | 99 (90-120) | 94 (89-106) | -5% |
| Repeated `git status`, ms | 47 (46-49) | 45 (44-51) | -4% |
| Repeated `make`, ms | 108 (94-110) | 93 (82-103) | -14% |
| Repeated `grep`, ms | 366 (352-432) | 443 (347-512) | +21% |
| Cold `find`, ms | 350 (331-352) | 439 (319-492) | +25% |
| Cold `git status`, ms | 282 (250-320) | 304 (291-305) | +8% |
| Cold `make`, ms | 160 (153-167) | 222 (163-224) | +39% |
| Cold `grep`, ms | 437 (436-472) | 452 (416-453) | +3% |

The medians of the cold `find` and `make` and of the repeated `grep` are over 15% worse, but the third run was as fast as 0.5.0 in each, so three runs do not separate them from noise.
Untar and `rm -r` are just beyond the range of 0.5.0. The trash now reads `/proc` for each removal, which may add to the latter; no fix is suspected for the others.

## Cold opens

500 clients open 20,000 files per second in 16 shards. No lease lapsed.

| Figure | 0.5.0 | 0639e3b | Change |
|---|--:|--:|--:|
| Cores of the metadata servers | 4.63 (4.60-4.67) | 4.75 (4.61-4.82) | +3% |
| Cores of the clients | 9.77 (9.66-9.89) | 9.78 (9.37-10.25) | 0% |
| Memory of one metadata server, MB | 347 (346-349) | 354 (352-354) | **+2%** |
| p99 of an open, ms | 2.6 (2.1-17.6) | 12.3 (3.5-44.0) | +373% |

The p99 varies too much for a conclusion: [the release's own runs](speed-of-0.5.0.md) had 2.7 to 23.6 ms. But two of the three new runs missed the target of 10 ms, against one of 0.5.0.
The snapshots by time of [KB612](bugs/kb612-outages-outlast-their-cause.md) and the higher limit for logged use times could add to the p99, the servers' cores and their memory.

## Not measured

The scenarios `paced` and `racks`, the other nine tool cases, spooled writes, handoffs at a round trip of 2 ms, the highest rate of opens, state on a disk, and separate machines.

## A second comparison refuted the guesses

The cold read and the slow nodes were compared again with more runs, each on a new cluster. The newer binary also had the first changes for [the peak](peak-load.md), which do not concern a fast reader.

| Figure | 0.5.0 | Newer | Change of the median |
|---|--:|--:|--:|
| Cold read with `dd`, ms; 18 runs | 135 (104-176) | 140 (122-175) | +4% |
| Its reader's CPU time, ms | 812 (720-941) | 890 (794-1,026) | +10% |
| Data servers' CPU time for the write, ms | 1,188 (1,028-1,332) | 1,394 (1,286-1,551) | +17% |
| Slow nodes; 6 runs | 1.26, 1.27, 1.28, 1.37, 1.39, 2.67 | 1.27, 1.31, 1.34, 1.40, 2.00, 2.29 | |

In the three runs above 1.4, the cores waited for the host. **Neither the 38% nor the 12% was reproduced:** both old ranges were narrower than those of one binary. The reader's CPU time is higher, for an unknown reason.

The suspected rules were also switched off, one at a time, on another such machine:

| Switched off | Cold read with `dd`, ms | Slow nodes |
|---|--:|--:|
| Nothing | 119 (107-167) | 1.28; 1.48 |
| All credits | 127 (105-153) | 1.42; 1.38 |
| Pings share the first connection | 103 (89-126) | |
| The limit of 32 reads | 111 (101-118) | |
| One connection until the first reply | 103 (101-132) | |
| All four | 117 (102-125) | |

No reply beside the slow nodes had a busy delay, so no hedge was withheld. The differences for `dd` are noise, because the four together gained nothing. So no rule was changed.
