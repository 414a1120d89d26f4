# Prefetching mounted images

## Problem

Reading 6% of the files of a 2 GiB ext4 image is a chain of about 4,000 fetches, because the loop device sends one read at a time. At a round trip of 2 ms and 10 Gbit/s the link is 1% busy.
[The first design](#the-first-design-the-whole-image) copied the whole image, and only for up to 4 readers. The targets are 2.6 s for one reader, 9 s for 24, and a p99 of 6 s for 483. **The first two are missed, and nothing here is expected to change the third.**

## Trace

The block requests of a local image of `benchmarks/mounted_image.py`, with 3,406 files read, replayed against a cache of 64 KiB blocks:

| | |
|---|--:|
| Reads of the loop device | 7,449, of 133 MB |
| Reads that miss; those of 4 KiB | 4,137; 3,073 |
| Their blocks; after LZ4 | 330 MiB; 97 MB |
| Chunks with a miss, of 2,048; with four or more | 859; 493 |

A miss is one round trip to a data server, and takes 2.7 ms. No tracker or peer takes part below 37 readers of 6 servers. **The misses are clustered:** `mkfs` places a directory's files together, and small files have many reads per MiB.
So 493 chunks have 84% of the misses, and they lie in runs of tens of MiB.

## Design

Each scattered miss raises the *density* of the chunks within 8 MiB. The densest chunk is fetched while its density, times the latency of a miss, exceeds a quarter of the measured time per chunk. That is the ski rental rule for each chunk,
with the neighbors as further samples. [The rules](../docs/protocol/data.md#read-ahead) are in the documentation. The fetches run under the reader's token, so a revoke discards them.

The radius and the factor come from replays, with a miss at 2.4 ms, a hit at 0.3 ms, and a chunk at 0.7 ms or its compressed size at 300 Mbit/s. The cells are seconds, and misses.

| | 6%, fast link | 6%, 300 Mbit/s | 1%, 300 Mbit/s | 0.2%, 300 Mbit/s |
|---|--:|--:|--:|--:|
| No prefetch | 12.4; 4,137 | 14.8 | 4.6 | 1.8 |
| Only the chunk of the miss | 4.6; 912 | 10.4 | 4.9 | 2.1 |
| Radius 2 | 3.2; 335 | 10.4 | 5.0 | 1.9 |
| **Radius 8** | 2.9; 231 | 10.5 | 5.1 | 1.6 |
| Radius 16 | 2.9; 241 | 10.9 | 4.9 | 1.6 |
| Radius 8, factor 0.1 | 2.8; 199 | 10.7 | 5.4 | 2.4 |
| Radius 8, factor 0.5 | 3.2; 349 | 11.8 | 4.6 | 1.6 |

| Question | Choice |
|---|---|
| Which source | That of a partial read. A referral would add a round trip to the tracker, and a demand read that joins the transfer would wait for it |
| Which latency | The minimum of the moving average. The average itself rose from 3.3 to 8 ms with 24 readers, so each reader's prefetch justified more of the others' |
| How many chunks at once | 1 to 16, by their delay. A margin of 10 ms instead of 4 took 13.7 and 15.0 s instead of 15.4 and 18.2 at 300 Mbit/s, on a loaded machine, and 12.5 instead of 14.3 for 24 readers. A margin of 2 ms took 5.2 s instead of 4.3 for one |
| Where the chunks stay | One that has shrunk to a third stays in memory, encoded. In the replay that leaves 1,489 of 4,226 disk reads. Keeping every chunk leaves 3,246, because late, cold chunks evict the dense ones |
| Writable images | They keep the threshold of 128, so that a short job in a [clone](../docs/clones.md) fetches only what it reads |
| Learning from other readers | Not built. One reader finds the dense ranges within 200 misses, and the readers of a handoff start together |

## Results

An idle machine with 32 cores, the farm and images of `benchmarks/mounted_image.py`, a round trip of 2 ms, and new mounts for each run. A variant of that script alternated both versions on the same servers, and set the file system and the share.
The new version is aa3cac5c with its constants read from the environment, and without the other changes since 9297a48a. Every byte was compared. Bold marks a loss.

| Seconds | 9297a48a | Now | MB fetched by a reader, before; now |
|---|--:|--:|--:|
| 6% of 2 GiB, one reader | 6.92, 5.49, 5.11 | 4.15, 4.15, 4.35 | 1,887; 1,544 |
| The same without encoded chunks in memory | | 4.38, 4.56, 4.74 | |
| 6 readers | 18.8 | 9.4 | 396; 1,138 |
| 24 readers | 18.3; 22.3 in an earlier series | 16.7, 13.8, 13.7 | 396; 1,190 |
| 1 GiB, one reader: 1% | 2.26 | 1.05 | 971; 671 |
| 20% | 4.13 | **4.33** | 936; 839 |
| 6% of erofs | 2.22 | 1.99 | 812; 699 |
| 6% of squashfs with LZ4 | 3.16 | 2.88 | 342; 304 |
| 6% at 300 Mbit/s | 9.52; 12.2 in an earlier series | 7.71 | 206; 446 |
| 1% at 300 Mbit/s | 2.95 | **3.09** | 68; 191 |

**The cost:** with more than 4 readers, the data servers send three times as many bytes for an image of small files.

An earlier series with the margin of 4 ms gave, in one run each: for one reader 4.29 s, 4.24 with the factor 0.1, 4.24 with a window of 32, and 4.18 with the first 200 MiB kept in memory in plain form.
All of radius 16, factor 0.1 and those 200 MiB took 3.67 s, which was not repeated. For 24 readers, a least density of 0.25 took 14.9 s instead of 14.3, and none with the factor 0.5 took 16.3.

## What stands in the way

**One reader: the chain of FUSE requests, which needs no network.** The limit that was counted before, the 1.3 s of a local image, leaves it out.

| The same reads | Seconds |
|---|--:|
| A local image | 1.15 to 1.78 |
| A second mount of the image, with nearly all of its blocks in the daemon's memory | 2.16 |
| The same with the default memory size | 2.38 |
| Cold | 4.27 |

Of the cold run's first 8,000 reads, 296 missed or waited for a prefetch, and took 1.3 s in the client. The other 7,704 took 0.7 s there. The remaining 2.3 s are the mount, the kernel, the wake-ups and the application.
Of those 296 reads, 160 are among the first 800, before the dense ranges are known. The target would leave 0.2 s, or 80 round trips, for all misses.

**24 readers: the benchmark's switch,** which forwards every packet on one thread. The readers moved 9.4 GB in 13.7 s, or 690 MB/s, and a slow read took 4.6 to 7.8 ms instead of about 4. With 6 readers, the same rule takes 9.4 s.
A least density of 1 moved 8.0 GB in 13.1 s. Fewer bytes mean more misses: the replay has 1,835 misses at 270 MB for each reader, which alone are 9.4 s of that switch.
Between 5 and about 12 readers a lower least density should gain, because the switch has capacity left. That was not measured.

**483 readers were not run.** The image of `capfs bench handoff --read mount` has files of 4 KiB to 4 MiB in random order, so it has [300 reads](mounted-images.md) and no dense range. One of 40 real readers of such an image
prefetched 4 MiB. In `peer_benchmark`, modified to mount the file, 24 readers of such files were unchanged, and 24 readers of uniformly random blocks were 4% slower, with 12.0% of the file fetched instead of 10.1%.

**An open lead: the stripes send small packets.** These runs read 6% of 1 GiB of such files, with incompressible content:

| Readers | Source | Seconds | Bytes | Packets | Bytes per packet |
|---|---|--:|--:|--:|--:|
| 30 | The data servers | 2.2 | 2.0 GB | 88,000 | 22,600 |
| 40 | Stripes | 18.1 | 3.5 GB | 964,000 | 3,600 |

An earlier series took 39 s for 40 readers at 9297a48a, and 43 s with the prefetch, while the host delayed the machine. So the prefetch is not the cause. No device dropped a packet, 135 segments were retransmitted, and reads of 1 MiB took 170 to 410 ms.
The guess is slow start: a reader uses each of its 39 connections about five times, so each reply begins with a small window, and gets little segmentation offload. On one machine those packets saturate the switch. Whether they also cost
separate one-core machines their time is not known. Fewer stripes or a retained window between peers would test it.

## The first design: the whole image

In 0.5.0, `ImagePrefetcher` added up the time for which the scattered reads of a mounted image had waited. It fetched the rest once that exceeded the cost of doing so, as in the ski rental problem.
The prefetch is read-ahead under the reader's token, so a revoke ends it.

| Question | Options | Choice |
|---|---|---|
| The link's rate | The demand fetches are too small to show it, and the transfer windows know it only after a bulk transfer | Probes of 4 MiB and more, doubled until one takes 50 ms. They are a part of the prefetch, and a slow link pays for one |
| Which files | Any file that is read at random, such as a database | Only mounted images. Others were not measured |
| Which order | Replaying an earlier reader's trace moves a sixth of the bytes, but needs shared state | From offset 0 |

### Attempts

`benchmarks/mounted_image.py` with one reader, on a machine with a load average near 100, one run each. [The idle figures](speed-of-0.5.0.md) are elsewhere.

| Variant | Seconds |
|---|--:|
| No prefetch | 22.9 |
| Only reads that do not continue the previous one count, against the whole time of the rest | 13.7; 12.7 |
| The first 4 MiB of each contiguous sequence count, against half of that time | 7.5 |

A trace of the first variant showed that the prefetch took 2 s, but began after 7 s. The counted waits were only half of the elapsed time, and the probes had measured half of the later rate.
The two changes were not timed separately.

### Many readers

The first version made 24 readers slower: 34 and 40 s instead of 18 and 26 on an idle machine. Each fetched the whole image, and those copies delayed the demand reads of all.
On one machine they also share its cores and its one switch, so real machines may lose less. The prefetch now stays off when the [stripes'](partial-read-stripes.md) tracker counts more than 4 readers. That number was not tuned.

| 24 readers of 1 GiB, on a machine without other work | Seconds |
|---|--:|
| Before any prefetch, c900498 | 11.1; 8.9 |
| Every reader prefetches | 28.4 |
| With the limit | 14.0; 8.0 |

One reader of 2 GiB then took 4.5 s, in one run. The limit does not apply where there are no stripes: without peer transfer, or for a small image.
