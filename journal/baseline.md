# Baseline

**Commit `beb1ca9` is the first that does the main job:** it adds the FUSE mount to the servers, the client and `capfs bench handoff`. Later versions
are measured against it. It is not tuned, and it has faults that later commits fix, so use it only for timing.

It has no build script. Install the dependencies from a later commit, then:

```sh
cmake -B build -G Ninja -DCAPFS_BUILD_TESTS=OFF && ninja -C build capfs
```

## One machine

An otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB. All state is on tmpfs, and the settings are the defaults: three metadata
servers, three data servers, TLS, three synced copies and the disk cache. Three runs of the baseline alternated with three of `43d34d5`, which has
healing, the fixes from the fault tests, locks and extended attributes. Both have one shard. Cells are the median (range).

```sh
capfs dev up /dev/shm/c --mounts 9
capfs bench handoff --cluster /dev/shm/c/cluster.toml --size 4GB --rounds 1
```

| 4 GB to 8 readers | `beb1ca9` | `43d34d5` |
|---|---:|---:|
| p99 handoff, s | 7.36 (6.97-12.01) | 7.39 (7.29-7.72) |
| Writer's own time, s | 5.07 (4.68-5.90) | 5.39 (5.05-5.44) |
| Peak resident memory of the writer, MiB | 524 (502-550) | 422 (377-440) |
| Of one reader, MiB | 345 (321-365) | 335 (335-339) |
| Wrong or failed reads | 0 | 0 |

The POSIX benchmark `fsbench`, with which we also measure other file systems, ran with its defaults on 10 mounts of a new cluster. Every workload had no
wrong read and no error in all six runs.

| Workload | `beb1ca9` | `43d34d5` |
|---|---:|---:|
| Handoff of 1 GiB, total s | 3.30 (3.21-3.57) | 3.62 (3.48-3.76) |
| Storm, total s | 3.16 (2.97-3.27) | 3.38 (3.34-3.44) |
| Overwrite storm of 128 MiB, total s | 0.48 (0.42-0.53) | 0.48 (0.48-0.48) |
| Write with fsync, MB/s | 931 (898-951) | 823 (802-862) |
| Cold read, MB/s | 1,184 (1,131-1,241) | 1,074 (1,066-1,091) |
| Warm read, MB/s | 1,951 (1,682-1,978) | 1,832 (1,687-1,981) |
| Ping-pong, operations/s | 260 (214-265) | 246 (233-262) |
| Open, read, close on 8 mounts, cold, operations/s | 3,037 (2,884-3,465) | 3,120 (2,461-3,130) |
| The same, warm | 9,486 (9,209-10,363) | 8,440 (8,207-8,784) |
| On 4 threads of one mount, cold | 1,697 (1,634-1,974) | 1,657 (1,613-1,700) |
| The same, warm | 2,831 (2,645-2,945) | 2,640 (2,525-2,740) |
| Create, files/s | 506 (500-561) | 530 (479-548) |
| Create with fsync, files/s | 312 (272-351) | 309 (285-330) |

The later commit is up to 12% slower on the large transfers and the warm opens. Its runs also waited longer for the host's processors (20-23 s against 2-17 s per
run), so the cause is not established.

## Separate machines

The first run, on `dda35ab` with one changed line in the read-ahead: 18 virtual machines with one core and 4 GiB each, at a round trip of 2 ms. Three were
metadata servers, six data servers, one the writer and eight readers. Their traffic passes through tunnels that use the same core, and their processors differ
by up to a factor of 2.

| `--size 4GB --readers 8 --rounds 3 --writer stay-open` | |
|---|---:|
| p99 handoff | 68.6 s |
| Median handoff | 46.4 s |
| Writer's own time, median and maximum | 48.7 s, 66.0 s |
| Peak resident memory of the writer; of a reader | 657 MiB; 330 MiB |
| Reads | 24 verified, none wrong or failed |

## Where to look first

These follow from the design and from the measurements in other entries. None is profiled yet.

- The kernel caches no directory entry, so each path component costs two FUSE requests, and every `read()` is one more. That bounds the warm opens.
- Each cold lookup, create and first write is a replicated commit, and a chunk of a small file is a further round trip.
- Every reader fetches from the data servers, hashes each byte and writes it to its disk cache.
- A client that alternates with another on one file pays for a revoke, an intent and a commit each time.
