# Figures of earlier commits

These tables left the manual when it was limited to the figures of 0.5.0. Each names its commit, and none was repeated with the release unless [Performance](../docs/performance.md) has the same case.
Unless stated, they use the default settings of their commit: TLS, three synced copies, checksums and the disk cache. The *handoff time* runs from the return of the writer's last `write()` to a reader's last verified byte.

## Separate machines

The test machines are virtual, with AMD EPYC cores and 4 GiB per core, at a round trip of 2 ms. Unlike real workers and servers, they pass all traffic
through a tunnel that uses their own cores. A one-core machine moves about 90 MB/s in both directions at once, a 4-core server handled at most 37,000
packets per second in these runs, and the machines differ by up to a factor of 2. No run had a wrong byte. The largest run had 522 machines.

### Handoff

```sh
capfs bench handoff --mount /mnt/capfs --listen w0:7200 --readers 500 --size 4GB --rounds 1 --writer stay-open --link-test 10s
capfs bench handoff-reader --mount /mnt/capfs --writer w0:7200 --listen 0.0.0.0:7201      # on each reader
```

Commit cc6ccb5, with a 4-core writer, 5 metadata and 16 data servers of 2 cores, and 500 one-core readers. The content is random. One run each.

| Case | p99, s | From the first `write()`, s | From the data servers | Target |
|---|---:|---:|---:|---|
| 1 MB, 6 rounds; the first round alone | 0.75; 0.84 | 0.76 | 6.0% | 1 s |
| 100 MB, 3 rounds | 2.6 | 2.7 | 3.6% | 3 s |
| 4 GB, of which 3.9 GB were dirty | 58.8, or 1.24 × size / link | 63.8 | 2.4% | 1.5 × |
| The same, with each worker limited to 300 Mbit/s | 133.6, or 1.25 × | 137.1 | 2.4% | 1.15 ×: **missed** |
| The same without that limit, while a metadata follower, a data server and 25 readers lose power in the flush | 59.7 for the others | | 2.3% | +10% after a leader's loss: **not shown** |
| 2 GB, loop-mounted, 6% of its files; a reader received at most 9.5% | 8.5 | 13.4 | 11% | 10 s; 25% |

The link test gave a median of 85 MB/s and a minimum of 51. To leave dirty data on an unlimited link, the writer's sockets were paced to 40 MB/s until its last `write()`.
At 300 Mbit/s the flush takes 111 s, and the median reader finishes 22 s after it. A first TCP connection between two readers took 30 ms (p99 52 ms), and a second one 2.2 ms.

| p99 with peers; with `--peers off`, s | 1 reader | 8 | 64 | 500 |
|---|---:|---:|---:|---:|
| 1 MB | 0.25; 0.40 | **0.37**; 0.26 | **0.51**; 0.36 | 0.75; 1.53 |
| 100 MB | 1.12; 1.54 | 1.29; 1.65 | 1.76; 2.27 | 2.6; 14.3 |

Peers may cost at most 10%, which the bold cases **miss**. The mounts without peers were new, which slows their first round of 100 MB; with 1 and 8 readers, their later rounds were mostly faster.

With 64 of those readers, 100 MiB had a p99 of 1.8 s and 1 GiB of 14.0 s. libtorrent 2.0.8 on the same machines took 4.8 s and 38.9 s, or 2.7 and 2.8 times as long (target 2).

### Concurrent writers

In the same cluster, twenty one-core writers ran the handoff benchmark at once, five for each size, with `--start-spread 2s` and overlapping sets of 24 to 480 readers. One run.

| Size | Idle p99, s | p99 of the median writer, s | Of the worst writer, s | Target |
|---|---:|---:|---:|---|
| 1 MB | 0.47 | 2.4 | 2.8 | 3 × idle: **missed** |
| 10 MB | 0.92 | 4.1 | 5.0 | 3 × idle: **missed** |
| 100 MB | | 8.0 | 12.1 | |
| 1 GB | | 31.0 | 35.3 | |

### Real artifacts

The files hold two builds of a Debian 12 root file system with a toolchain, of which about 3% differs. `capfs bench handoff --new-file` ran once for each version, at about commit ef01598,
with a 4-core writer, 3 metadata servers, 6 data servers of 2 cores and 64 one-core readers. The ratio is to release 0.1.0 on the same machines.

| File | Readers' caches | Workers' links | p99, s | 0.1.0, s | Ratio | Target | Received, of the nonzero bytes |
|---|---|---|---:|---:|---:|---|---:|
| tar, 0.83 GB | Empty | | 9.0 | 19.7 | 2.2 | 1.6 | 41% |
| | The old version | | 6.3 | 19.7 | 3.2 | 2.5 | 3.9% |
| | The old version | 300 Mbit/s | 6.6 | 58.1 | 8.9 | 4 | 4.0% |
| ext4, 1.34 GB | Empty | | 9.4 | 18.5 | 2.0 | 1.6 | 40% |
| | The old version | | 7.6 | 18.5 | 2.4 | 2.5: **missed** | 3.0% |
| | The old version | 300 Mbit/s | 6.8 | 71.0 | 10.5 | 4 | 2.9% |

Without a link limit, 0.1.0 ran only with empty caches, because it fetches every nonzero byte in either case. The data servers sent readers with empty caches at most 1.4% of the
delivered bytes (target 5%). They supplied 3 to 5% of the few bytes that a rebuilt file needed. A reader of a rebuilt file is [bound by its one core](rebuilt-reader.md).

A second root file system, with a JDK and Maven, was not used for tuning. With commit cc6ccb5 in the same set-up, and 0.1.0 running every case:

| p99, s | Empty caches | 0.1.0 | Ratio | The old version | 0.1.0 | Ratio | Received with the old version |
|---|---:|---:|---:|---:|---:|---:|---:|
| tar, 0.66 GB | 7.9 | 20.0 | 2.5 | 5.1 | 15.4 | 3.0 | 3.8% |
| ext4, 1.34 GB | 7.8 | 18.0 | 2.3 | 5.6 | 16.7 | 3.0 | 3.6% |

```sh
scripts/benchmark-rebuild.sh build/bin/capfs v1.tar v2.tar new rename overwrite restart
```

On one machine, a reader received and the writer sent at most these shares of the nonzero bytes. The target is 12%.

| Root file system | ext4 | qcow2 | tar | squashfs |
|---|---:|---:|---:|---:|
| With a C++ toolchain: all four cases, about commit 27fe7c4 | 4.2% | 4.3% | 4.4% | 6.8% |
| With Go, Ruby and PHP: a new name, about commit 87dabc3 | 5.4% | 5.6% | 4.0% | 8.6% |

Over loopback, pieces cost time, so 0.5.0 [uses none on fast links](cached-recipes.md). These are the script's medians of four alternating runs on an idle 32-core machine, with state on tmpfs, at commit 33ee3d4.
The tar file has 800 MiB of system files, and its second version has 3% of inserted bytes.

| Case | Write with `fsync`; read, ms | 0.1.0 | Both together | Limit |
|---|---:|---:|---:|---|
| tar, empty caches | 844; 578 | 824; 616 | -1% | 10% |
| tar, rebuilt | 944; 631 | 800; 456 | +25% | 10%: **missed** |
| Random bytes | 834; 497 | 808; 484 | +3% | 5% |
| `tar.zst`, rebuilt | 313; 297 | 310; 173 | +26% | 5%: **missed** |

**A file that is compressed or encrypted as one stream, such as `tar.zst` or `tar.gz`, gains nothing:** 98% of a `tar.zst` was transferred. Write a plain tar or an image,
which capfs compresses itself. A reader that had only mounted the old version gains little.

### Farm load

[`capfs bench opens --clients 3000 --files 16000 --rate 60000`](../docs/load-benchmarks.md), with 30 clients on each of 100 one-core workers, without FUSE.
The 16 metadata servers have 4 cores each, and 16 shards of 5 replicas. Each client first looks up 544 directories. Commit 480454c, one run for each column:

| | After a simultaneous first start | After all clients are killed and restarted | Target |
|---|---:|---:|---|
| The last client is ready, s | 10.6 | 11.2 | 15 |
| Cold opens per second, for 12 s and 15 s | 59,836 | 59,705 | 60,000 for 5 minutes: **not shown** |
| Open: median; p99, ms | 47; 264 | 41; 218 | |
| p99 of a TCP echo from 12 workers to the servers meanwhile, ms | 46 | 41 | |
| Ratio of the two p99s | 5.7 | 5.3 | 5: **missed** |
| Failed lookup: p99, ms; share without a message | 43; 99.98% | 40; 99.98% | 95% |
| Mean CPU use of the workers; of the servers | 91%; 72% | 81%; 71% | |
| Lapsed leases; lost sessions | 0; 0 | 0; 0 | 0; 0 |

The slowest workers are saturated. With 40 shards on the same servers, commit b859ca3 was ready after 16.3 s (**missed**), of which the lookups took 8.8 s, and its opens had a p99 of 629 ms.

On one 32-core machine with three metadata servers, one run each. The first four rows have 3,000 clients and 8 shards, at commit 51e54f8, and no sibling prefetch, as is the default for local clients:

| Case | Result | Target |
|---|---|---|
| `--rate 60000` | Ready after 10.9 s. 59,500 opens per second at a p99 of 1.4 s, with no lapsed lease or lost session | 30 s |
| `--rate 300000` for 12 s, which starves the clients | 121,154 per second; **4,839 lapsed leases and 18 lost sessions**. With `MALLOC_CONF=narenas:64`: 162,210; **450** and 0 | None lapsed: **missed** |
| All servers on three cores, `--directories 16 --concurrency 8`: three times their peak of 22,222 opens per second, for 60 s | 95% of the peak; normal latency 2 s after the end; no lapsed lease or lost session. The run that found the peak had 24 lapses in its start or first 5 s | 80%; 5 s |
| The same load, and one metadata server is killed | No lapsed lease or lost session, and at least 19,069 opens in each of the next 10 seconds. The longest lookup took 5.7 s, against 5.1 s before | Failover in 2 s: **not shown** |
| An idle client's cost to a server, with 4 shards and with 40; 50 clients for 60 s | One connection, and 1.5 packets per second, or 1.7 for the root shard's leader | 1 and 2 |
| Failed lookups without a message in one directory of 100,000 files; 8 clients | 97.6% | 95% |

These older runs had 4 shards on four servers, nine 2-core data servers and 86 workers with one mount each:

| Load | Result |
|---|---|
| 300 clients, commit 7a40c5d, 60 s: 2.5 GB/s of reads that miss the cache, 100 MB/s of writes, 3,000 opens/s | 2.43 GB/s verified, or 28 MB/s per worker; 87% from peers; open p99 373 ms |
| 3,000 clients, commit 9449860, 2,000 opens/s: a leader's machine, a data server and 4 workers lose power | The longest lookup took 1.4 s, and no healthy client was evicted |

## One machine

With all state on tmpfs, capfs is 1.2 to 8.5 times as fast as the best of CephFS, MooseFS and SeaweedFS on small files, and [1.2 to 1.8 times on large transfers](speed-of-0.5.0.md#fsbench).
It uses more CPU time, and is slower on warm reads of large new files. **It meets one of the twelve targets against them:** warm opens on one mount.

The machine is an otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB and Linux 6.18, on a shared host. CephFS 16.2 (through `ceph-fuse`),
MooseFS 3.0 and SeaweedFS 4.18 each store three copies; MooseFS does not sync them. `$peers` is a directory with their start scripts and the POSIX
benchmark `fsbench.cc`, which are not in this repository. Each run has a new cluster.

### State on tmpfs

```sh
for system in capfs cephfs moosefs seaweedfs; do
  TMPDIR=/dev/shm scripts/benchmark-system.sh "$peers" $system fsbench
done
```

capfs is commit 5dd80dd, in runs that alternated with release 0.1.0. The other systems' figures are from an earlier run on the same kind of machine.
Each figure is the median and range of three runs. Large files have 1 GiB, and small files 1 to 64 KiB. The storm includes the write and
8 readers, and its writer keeps the file open. A ratio above 1 favors this commit.

| Workload | capfs | Ratio to 0.1.0 | Best other system | Ratio to it | Target |
|---|---:|---:|---:|---:|---:|
| Storm, total s | 3.19 (3.06-3.27) | 0.97 | MooseFS 4.86 (4.82-5.25) | 1.5 | 2.5 |
| Open, read and close on 8 mounts, cold, per s | 12,510 (11,560-14,480) | 1.8 | MooseFS 8,417 (7,648-8,776) | 1.5 | 4 |
| The same, warm | 61,500 (60,430-72,620) | 1.1 | MooseFS 12,590 (11,140-13,950) | 4.9 | 5 |
| On 4 threads of one mount, cold | 6,938 (6,882-8,083) | 1.3 | MooseFS 4,416 (3,988-4,719) | 1.6 | 4 |
| The same, warm | 48,290 (44,380-51,310) | 2.5 | MooseFS 5,665 (5,432-6,264) | 8.5 | 5 |
| Create, files/s | 1,005 (999-1,129) | 0.93 | CephFS 482 (416-588) | 2.1 | 4 |
| Create with `fsync`, files/s | 328 (309-405) | 0.93 | MooseFS 275 (244-338) | 1.2 | 2 |

Two further workloads are slower than in 0.1.0: `ping_pong` has 584 operations per second against 747, and `storm_overwrite` takes 0.53 s against 0.42.

capfs had no wrong read and no error. With their page caches on, as here, all three other systems returned wrong data after an overwrite on another mount,
and SeaweedFS failed the storm. In the earlier run, a plain tmpfs directory took 0.81 s for the handoff, wrote 1,906 MB/s and read 5,274 MB/s warm.

### Release 0.4.0 against 0.3.0

```sh
export TMPDIR=/dev/shm
capfs dev up /dev/shm/cluster --mounts 9
capfs bench handoff --cluster /dev/shm/cluster/cluster.toml --size 1GiB --rounds 1 --json
WORKLOADS="tree small_io" FILE_COUNT=1000 scripts/benchmark-tools.sh /dev/shm/cluster/mnt/0 /dev/shm/cluster/mnt/1
```

Commits c8b64c0 and d46651c, alternately on an idle machine with 32 AMD EPYC cores. Each figure is the median and range of three runs.

| Workload | 0.3.0 | 0.4.0 |
|---|---:|---:|
| Handoff to 8 readers, total s | 3.28 (2.98-4.68) | 3.12 (2.97-3.33) |
| untar, ms | 1,619 (1,534-1,761) | **2,845** (2,738-3,335) |
| `grep -r`, cold, ms | 202 (170-235) | **338** (300-394) |
| `grep -r`, first on the writing mount, ms | 124 (115-154) | **292** (239-301) |
| 4 KiB writes, sequential, MB/s | 65 (49-67) | 66 (62-72) |
| 4 KiB reads, cold, random, MB/s | 50 (39-55) | 46 (43-48) |

Creates are no longer batched by default. The loss of `grep` was not profiled.

### Small reads of a new file

This predates the [page cache for large new files](page-cache-for-large-files.md). In the same runs of 5dd80dd, `fio` wrote and synced 256 MiB through one mount of `capfs dev up`. A second later, another mount read the file once in calls of 1 MiB,
and then three times with `fio --rw=read --bs=4k --invalidate=0`.

| Warm pass | capfs, MB/s | Local ext4, MB/s | Share (target 50%) |
|---|---:|---:|---|
| First | 101 (98-119) | 3,441 | 3%: **missed** |
| Second | 1,278 (1,061-1,483) | 3,579 | 36%: **missed** |
| Third | 2,275 (1,710-2,463) | 3,486 | 65% |

### State on disk

```sh
scripts/benchmark-system.sh "$peers" local disk
scripts/benchmark-system.sh "$peers" capfs fsbench --workloads=handoff,storm,sequential,create
```

These figures are of the older commit 89a69cb, with all servers and caches on one ext4 disk. Before each capfs run the disk wrote 1,686 MB/s (1,493-1,847) and read 1,889 MB/s
(1,721-2,049). capfs ran three times and the others once. The open, read and close rows were not measured on disk.

| Workload | capfs | CephFS | MooseFS | SeaweedFS | Ratio to the best |
|---|---:|---:|---:|---:|---:|
| Handoff, total s | 3.55 (3.36-8.68) | 7.92 | 5.74 | 4.54 | 1.3 |
| Handoff, CPU s | 52.7 (49.8-112) | 35.7 | 53.3 | 57.9 | 0.68 |
| Storm, total s | 3.41 (3.33-7.11) | 10.3 | 4.84 | failed | 1.4 |
| Write with `fsync`, MB/s | 95 (72-104) | 364 | 451 | 524 | 0.18 |
| Cold read, MB/s | 747 (596-1,420) | 444 | 844 | 301 | 0.89 |
| Warm read, MB/s | 1,748 (1,466-2,614) | 5,018 | 5,210 | 623 | 0.34 |
| Create, files/s | 576 (456-778) | 452 | 324 | 110 | 1.3 |
| Create with `fsync`, files/s | 215 (194-259) | 143 | 361 | 116 | 0.60 |

| Against the disk's rate in the same run | capfs | Target |
|---|---:|---:|
| Handoff over the time for three copies and one read | 1.42 (1.32-3.50) | at most 1.3 |
| Write with `fsync`, as a share of a third of the write rate | 17% (12-21%) | 85% |

### Common tools and page-cacheable files

```sh
FILE_COUNT=2000 TMPDIR=/dev/shm scripts/benchmark-system.sh "$peers" capfs tools 10000
WORKLOADS=large_read CAPFS_OPTIONS="--cache-size 256MiB" TMPDIR=/dev/shm \
  scripts/benchmark-system.sh "$peers" capfs tools 100000
```

One run of the older commit 89a69cb, in which new files did not use the page cache. capfs and CephFS had their state on tmpfs. The four runs (these two, CephFS and ext4) shared the machine, so they are comparable
with each other but not with the tables above. *Cold* is through a second mount. Bold marks where capfs is slower than CephFS.

| Workload | capfs | CephFS | ext4 |
|---|---:|---:|---:|
| untar of 2,000 source files with their repository, ms | 4,678 | 13,758 | 233 |
| `rm -r` of that tree, ms | 3,777 | 6,972 | 82 |
| `git status`, cold; repeated, ms | 102; 41 | 763; 1,068 | 23; 22 |
| No-op `make`, cold; repeated, ms | 104; 97 | 1,752; 3,010 | 46; 73 |
| `find`, cold; repeated, ms | 641; 104 | 1,035; 1,460 | 14; 14 |
| `grep -r`, cold; repeated, ms | 730; 349 | 2,489; 1,830 | 24; 21 |
| 4 KiB writes, sequential; random, MB/s | 47; 44 | 19; 13 | 208; 633 |
| 4 KiB reads, cold, random, MB/s | 29 | 6.5 | 1,766 |
| 4 KiB reads, warm, sequential; random, MB/s | **28; 35** | 1,766; 1,561 | 2,237; 1,398 |
| Read of 1 GiB, first; repeated, MB/s | 598; **727** | 292; 2,214 | 1,884; 1,917 |
| The same with a full disk cache of 256 MiB | 933; **899** | | |
| Warm read of a [page-cacheable file](../docs/kernel-interface.md#page-cacheable-files), three passes, MB/s | **1,662** (1,527-1,775) | 2,169 (1,988-2,237) | 1,820 (1,735-1,832) |
| `rm -r` of one directory with 10,000 entries, s | **13.7** | 12.6 | 0.19 |
| With 100,000 entries, s | 108 | not run | 1.7 |

The page-cacheable file reaches 91% of ext4, against a target of 80%. `rm -r` is linear, at 1.1 to 1.4 ms per entry.

### What limits each miss

The profiles and rooflines are from the linked entries, some from a loaded machine. The runs above were not profiled, so the causes of the losses against 0.1.0 are unknown.

| Miss | Limit |
|---|---|
| Handoff and storm | The writer takes 1.1 s and the readers 2.1 s. Each decrypts, hashes and writes its own disk cache. [Of 55 CPU-seconds](reader-cpu.md#one-machine), the disk threads take 9.3, TCP 8.8, AES-GCM 8.6 and FUSE 5.6. No single item closes the gap |
| Write with `fsync`, cold read | FUSE's copies [bound one thread](data-pipeline.md) of 1 MiB calls at 2.2 GB/s for writes and 3.5 GB/s for reads. capfs reaches 41% and 29% of that. In a [trace](reader-cpu.md#scheduling), 19% of the reads had to wait, and the others took 594 µs, of which the copy is 160 |
| Write with `fsync` on disk | It follows the handoff and the storm, whose 9 clients have written up to 18 GiB of cache files to the same disk. The table predates the [limit on their dirty pages](cache-writes.md), with which 8 mounts reached 522 to 569 MB/s on a disk that wrote 1,613. The handoff's roofline does not count the caches either |
| Warm reads of a new file above 32 MiB | For a [bulk reader](../docs/kernel-interface.md#page-cacheable-files), each `read()` is a FUSE request until the third pass. The first file that is read again ends that for the program |
| Cold opens | [Prefetch](tree-prefetch.md) hides most metadata requests. Four FUSE round trips and a chunk read remain, which [allow 31,000 to 38,000 opens per second](small-file-reads.md) on 8 mounts; the target is 34,000. With 4 threads, the mount's event loop is saturated at about 130 µs per open |
| Warm opens on 8 mounts | They need no network round trip, but two FUSE round trips of 65 µs each, or one once the file is in the page cache. Most of that is thread wake-ups |
| Creates, `rm -r` | The figures for creates and untar in this entry are with `--batch-creates`; without it, each create waits for a replicated commit. A create needs [6.3 FUSE requests](batched-creates.md), which allows 5,000 per second. Each `mkdir` and `unlink` waits for a replicated commit. With `fsync`, the create, the chunk write and the commit are in series |

## One metadata server

`scripts/benchmark-shards.sh scaling|capacity|failover DIR`, about commit c823411, on the 32-core machine. The extent maps are metadata only: no chunk exists.

| | Result |
|---|---|
| One shard with three replicas | 21,000 opens/s, each with three failed lookups |
| One hot directory | 4,700 creates/s |
| One hot file | 59,000 lookups/s, or 1,450 writes/s that each revoke |
| 8 shards on 8 cores against 1 on 1, three runs (target 6: **missed**) | 3.6-5.1 times the opens; 4.8-5.6 times the creates |
| 20 million files, maps for 40 TB and 31 million capabilities, in 16 shards of one replica | 3.1 GiB of memory and 9 GB of disk: 470 bytes of disk per file, and at most 50 bytes of memory per capability |
| Failover with 1.9 million capabilities and 100,000 files in the shard | 0.73 s; catch-up 1.7 s, or 2.5 s from an empty disk |

A client's disk cache of 1,000,000 entries and 200 GB mounts in [under a second](../docs/formats/disk-cache.md#performance).
