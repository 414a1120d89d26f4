# Cost of the fixes for the limits

Commit f5cce8c1 was compared with 0.5.0 (996bf52), and for the removal of a tree also with 1addd0f2, which precedes the fixes.

- **The removal of a tree costs more.** Against 1addd0f2, the metadata servers use 70% more CPU time in the 5 s after `capfs remove` of 20,000 files, which is 1.5 CPU-seconds. The purge takes 8% longer and 12 to 20% more CPU time.
- **One of the six removal runs of f5cce8c1 [did not finish](#the-unfinished-run)**, for an unknown reason.
- **Cold opens are undecided.** The metadata servers' median CPU time is 15% above that of 0.5.0, but the ranges overlap, and the host was busy.
- No figure of the handoffs or of the source tree was worse in every run.

Nothing was profiled, and no single fix was measured.

## Method

The two binaries of `scripts/build.sh` alternated on a 32-core machine (virtual, AMD EPYC, Linux 6.18), three times each, the older one first, with no warm-up and all state on a tmpfs. The benchmark scripts are equal in the compared commits.

```sh
export TMPDIR=/dev/shm
benchmarks/metadata_scale.py "$capfs" 16,500,20000
benchmarks/farm_handoff.py "$capfs" --scenarios small medium
"$capfs" dev up "$cluster" --mounts 2
WORKLOADS=tree FILE_COUNT=2000 scripts/benchmark-tools.sh "$cluster/mnt/0" "$cluster/mnt/1"
"$capfs" dev down "$cluster"
# The removal of a tree, described below, ran here.
benchmarks/removal_stall.py "$capfs" 16
```

A cell is the median and the range, and lower is better. A change is bold if every new run was worse than every old run. No finished benchmark reported a wrong byte or a failed call.

**The comparison with 0.5.0 is noisy.** The machine ran nothing else, but its cores waited for the host for 65, 226 and 442 s in all during the runs of 0.5.0, and for 1, 164 and 140 s during those of f5cce8c1. A run used about 1,000 CPU-seconds.
So its negative changes show no gain, and it can hide a loss. In the comparison with 1addd0f2, on another such machine, the cores waited less than 2 s in each run.

## Removal of a tree

`removal_stall.py` expires files and removes no tree, so a script that is not in the repository measured this:

1. Start `capfs dev up --metrics --mounts=1 --metadata-servers=5 --shards=16`.
2. With 16 processes, create 20 directories of 50 directories of 20 files of 100 bytes. Run `sync -f`, and wait 1 s.
3. Run `capfs remove`, wait 5 s, and run `capfs trash purge`.
4. Create a second such tree, remove it, and purge it immediately.

CPU time is the sum of the five metadata servers' `process_cpu_seconds_total`, including their idle use. Each finished purge counted all 21,021 entries.

| Figure | 1addd0f2 | f5cce8c1 | Change |
|---|--:|--:|--:|
| Creation of the first tree, s | 6.63 (6.44-6.82) | 6.65 (6.64-7.25) | 0% |
| `capfs remove`, ms | 75 (52-80) | 74 (55-89) | -2% |
| CPU-seconds of it and the next 5 s | 2.18 (2.15-2.27) | 3.71 (3.44-4.01) | **+70%** |
| Purge after 5 s, ms | 1,396 (1,394-1,404) | 1,502 (1,476-1,584) | **+8%** |
| Its CPU-seconds | 21.0 (20.7-22.3) | 23.6 (23.2-24.7) | **+12%** |
| Creation of the second tree, s | 6.65 (6.47-6.97) | 6.62 (6.35-6.68) | 0% |
| Its `capfs remove`, ms | 87 (83-89) | 82 (79-84) | -5% |
| Immediate purge, ms | 1,389 (1,305-1,427) | 1,498 (1,393-1,511) | +8% |
| CPU-seconds of that removal and purge | 21.0 (20.8-22.5) | 25.2 (24.2-25.9) | **+20%** |

The comparison with 0.5.0 also sampled the idle cluster before step 2. Its last four rows have two runs of f5cce8c1, and their changes use the mean.

| Figure | 0.5.0 | f5cce8c1 | Change |
|---|--:|--:|--:|
| CPU-seconds of 5 idle seconds | 3.02 (2.67-3.70) | 2.88 (2.29-2.89) | -5% |
| Creation of the first tree, s | 16.90 (7.79-17.38) | 8.32 (6.67-8.74) | -51% |
| `capfs remove`, ms | 75 (74-98) | 82 (78-86) | +9% |
| CPU-seconds of it and the next 5 s | 2.42 (2.37-3.07) | 4.16 (3.76-4.18) | **+72%** |
| Purge after 5 s, ms | 1,757 (1,571-3,328) | 1,599 (1,586-1,729) | -9% |
| Its CPU-seconds | 23.3 (22.2-35.9) | 24.0 (22.3-25.1) | +3% |
| Creation of the second tree, s | 7.75 (6.41-16.47) | 6.63; 9.28 | +3% |
| Its `capfs remove`, ms | 86 (70-91) | 65; 94 | -7% |
| Immediate purge, ms | 1,513 (1,494-1,819) | 1,506; 2,238 | +24% |
| CPU-seconds of that removal and purge | 21.5 (20.8-24.9) | 25.1; 31.1 | **+31%** |

### The unfinished run

The second run of f5cce8c1 against 0.5.0 finished step 3, and reached the script's timeout of 90 s in step 4. The other five runs of that comparison took 33 to 56 s for all steps.
No log was kept, so it is unknown whether the creation, the removal, the purge or the script's own process pool stalled. The cores waited 164 s for the host in that run, and longer in two runs of 0.5.0 that finished.
It did not recur in the three runs against 1addd0f2. All six runs of the older commits finished.
A later attempt with f5cce8c1 repeated step 4 with threads instead of the process pool, 19 times with 20,000 files and 69 times with 4,000. No step took over 14 s.

## Expiry of large files

`capfs expire` removes 16 files of 4,000 chunks, not the script's default of 110, while another mount creates files in the same shard.

| Figure | 0.5.0 | f5cce8c1 | Change |
|---|--:|--:|--:|
| Median create, ms | 1.46 (1.16-2.32) | 1.46 (1.05-1.75) | 0% |

The longest create took at most 0.01 s in each run. There was no election, and no lease lapsed.

## Cold opens

500 clients open 20,000 files per second in 16 shards. The servers answered over 20,000 lookups per second in every run, and no lease lapsed.

| Figure | 0.5.0 | f5cce8c1 | Change |
|---|--:|--:|--:|
| Cores of the metadata servers | 4.67 (4.53-4.78) | 5.38 (4.45-5.59) | +15% |
| Cores of the clients | 9.96 (9.46-10.30) | 11.35 (9.02-11.47) | +14% |
| Log writes per second | 300 (296-312) | 316 (300-316) | +5% |
| Memory of one metadata server, MB | 350 (346-351) | 354 (353-354) | **+1%** |
| p99 of an open, ms | 20.4 (3.0-75.5) | 36.7 (22.3-89.1) | +79% |
| Slowest start of a worker, until it has cached the directories, s | 2.23 (2.11-2.39) | 2.68 (2.27-2.76) | +20% |

The run of f5cce8c1 with almost no wait for the host used the fewest cores of all six, and its other two runs used the most. [0639e3b](cost-of-the-lost-data-fixes.md#cold-opens) already had 354 MB.
**All three runs of f5cce8c1 missed the p99 target of 10 ms**, also the one with almost no wait, against two of 0.5.0.

## A source tree of 2,000 files

The cold rows use the second mount. The third run of 0.5.0 has the worst figure of every row.

| Figure | 0.5.0 | f5cce8c1 | Change |
|---|--:|--:|--:|
| Untar, ms | 6,615 (4,783-9,546) | 4,637 (4,467-4,946) | -30% |
| `rm -r`, ms | 5,303 (4,812-8,861) | 4,382 (4,267-5,149) | -17% |
| `git status` that refreshes the index, ms | 822 (592-1,452) | 609 (599-690) | -26% |
| First `find`, ms | 175 (131-266) | 160 (111-178) | -9% |
| First `git status`, ms | 87 (63-170) | 64 (58-69) | -26% |
| First `make`, ms | 145 (115-231) | 107 (105-121) | -26% |
| First `grep`, ms | 342 (244-514) | 242 (231-271) | -29% |
| Repeated `find`, ms | 127 (92-164) | 99 (89-112) | -22% |
| Repeated `git status`, ms | 55 (47-128) | 46 (45-47) | -16% |
| Repeated `make`, ms | 112 (88-172) | 101 (82-105) | -10% |
| Repeated `grep`, ms | 552 (395-951) | 458 (418-473) | -17% |
| Cold `find`, ms | 471 (363-768) | 373 (328-386) | -21% |
| Cold `git status`, ms | 307 (297-525) | 318 (250-318) | +4% |
| Cold `make`, ms | 228 (165-390) | 191 (159-194) | -16% |
| Cold `grep`, ms | 569 (435-1,234) | 430 (402-472) | -24% |

0.5.0 was faster in [an earlier comparison](cost-of-the-lost-data-fixes.md#a-source-tree-of-2000-files), with 4,797 ms for untar and 4,256 ms for `rm -r`. The medians of f5cce8c1 are within 4% of those two.

## Handoff to 24 readers

A figure without a unit is the handoff time over size / link rate.

| Figure | 0.5.0 | f5cce8c1 | Change |
|---|--:|--:|--:|
| 1 MB by rename, ms | 66.6 (59.4-76.4) | 60.8 (60.5-61.5) | -9% |
| The slowest of those, ms | 109 (105-125) | 78 (76-102) | -28% |
| 1 MB beside a transfer of 500 MB, ms | 303 (186-764) | 199 (141-205) | -34% |
| The slowest of those, ms | 464 (241-1,543) | 241 (233-271) | -48% |
| 50 MB by rename | 2.45 (2.32-2.52) | 2.32 (2.30-2.35) | -5% |

Beside a transfer, [e6c7fbd5](speed-after-0.5.0.md#handoff-to-24-readers) took 150 ms (141-164) in its own comparison. Here the run with almost no wait for the host took 141 ms, and the other two 199 and 205.

## Not measured

The highest rate of opens, mass revocation, trees with quotas or hard links, `stat` during a running attribute change, large handoffs, real tools, state on a disk, and separate machines.
