# Prefetching mounted images

## Problem

Reading 6% of the files of a 2 GB ext4 image is a chain of about 4,000 fetches, because the loop device sends one read at a time. At a round trip of 2 ms and 10 Gbit/s the link is 1% busy.

**Roofline.** The whole image takes about 1.5 s at the rate at which one client decodes and verifies. The same reads of a local image take 0.6 to 1.1 s.

## Design

`ImagePrefetcher` adds up the time for which the scattered reads of a mounted image have waited. It fetches the rest once that exceeds the cost of doing so, as in the ski rental problem.
The prefetch is read-ahead under the reader's token, so a revoke ends it.

| Question | Options | Choice |
|---|---|---|
| The link's rate | The demand fetches are too small to show it, and the transfer windows know it only after a bulk transfer | Probes of 4 MiB and more, doubled until one takes 50 ms. They are a part of the prefetch, and a slow link pays for one |
| Which files | Any file that is read at random, such as a database | Only mounted images. Others were not measured |
| Which order | Replaying an earlier reader's trace moves a sixth of the bytes, but needs shared state | From offset 0 |

## Attempts

`benchmarks/mounted_image.py` with one reader, on a machine with a load average near 100, one run each. [The idle figures](speed-of-0.5.0.md) are elsewhere.

| Variant | Seconds |
|---|--:|
| No prefetch | 22.9 |
| Only reads that do not continue the previous one count, against the whole time of the rest | 13.7; 12.7 |
| The first 4 MiB of each contiguous sequence count, against half of that time | 7.5 |

A trace of the first variant showed that the prefetch took 2 s, but began after 7 s. The counted waits were only half of the elapsed time, and the probes had measured half of the later rate.
The two changes were not timed separately.

## Many readers

The first version made 24 readers slower: 34 and 40 s instead of 18 and 26 on an idle machine. Each fetched the whole image, and those copies delayed the demand reads of all.
On one machine they also share its cores and its one switch, so real machines may lose less. The prefetch now stays off when the [stripes'](partial-read-stripes.md) tracker counts more than 4 readers. That number was not tuned.

| 24 readers of 1 GiB, on a machine without other work | Seconds |
|---|--:|
| Before any prefetch, c900498 | 11.1; 8.9 |
| Every reader prefetches | 28.4 |
| With the limit | 14.0; 8.0 |

One reader of 2 GiB then took 4.5 s, in one run. The limit does not apply where there are no stripes: without peer transfer, or for a small image.
