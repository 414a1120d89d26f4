# The full-size handoff after the changes for round trips and the peak

**Every target for 483 readers is still missed.** Small files have a shorter tail than before the changes, on the same machines. The run also found [KB766](bugs/kb766-mass-revocation-causes-endless-elections.md), a collapse of the metadata servers.

## Questions that one machine cannot answer

1. What do [fewer round trips](handoff-round-trips.md), the [rate-limited read-ahead](peak-load.md) and the [image prefetch](image-prefetch.md) gain or cost with 483 readers on their own machines?
2. Is 4 GB beside 60,000 opens per second within twice its limit?

## Method

Commit e6c7fbd5, with the set-up and commands of [the earlier run](full-size-handoff.md#method) on 500 other machines. The writer keeps the file open. Each figure is one run, and no finished read was wrong or failed.
The link test gave a median of 101 MB/s and a minimum of 57, so **the limit for 4 GB is 39.6 s**. The earlier machines had 115 MB/s, so their ratios flatter this run: compare the seconds too.

## 4 GB

| Times from the last `write()` | Alone | Beside 60,000 opens/s | bbc365a: alone; beside them |
|---|--:|--:|--:|
| **p99, s; over the limit** | **56.5; 1.43** | **83.7; 2.11** | 56.0; 1.61 and 88.1; 2.53 |
| Last reader, s; over the limit | 68.3; 1.72 | 113.8; 2.87 | 68.9; 1.98 and 97.6; 2.80 |
| Told to start: half; 90%; last, s | 0.017; 0.023; 0.049 | 0.021; 0.030; 0.071 | |
| `open()` returned: half; 90%; last, s | 0.44; 0.46; 0.49 | 0.61; 0.72; 0.82 | |
| Last byte verified: half; 90%; last, s | 55.6; 55.6; 68.3 | 71.5; 71.6; 113.8 | 48.3; 48.3; 68.9 and 69.1; 69.6; 97.6 |
| Long tail, s | 12.7 | 42.2 | 20.6 and 28.0 |
| From the servers, GB | 23.9 | 28.2 | |

**The loaded column is the second attempt.** In the first, the readers received data for 83 s, which is 2.1 times the limit already for most of them. KB766 then stopped the cluster before the benchmark had a result.
The loaded shares below are from that first attempt.

| While the readers receive | Alone | Beside the opens |
|---|--:|--:|
| Readers: computing in the daemon; in the benchmarks | 28%; 1% | 22%; 9% |
| Sending and receiving: the tunnel and the rest of the kernel | 42% | 42% |
| Waiting for the host's processor | 27% | 26% |
| Waiting for the disk; idle | 0%; 1% | 0%; 1% |
| Their rate in; out, MB/s | 73; 72 | 48; 47 |
| Servers: idle | 83% | 41% |

The readers' one core is full, as before, and capfs has under a third of it. The timelines were not saved, so **why the last readers were last is not known** for this run.

## Smaller files and the image

9297a48a, from before the changes, ran on the same machines 15 minutes later, once and on a new file system.

| Median; p99; last over all rounds, s | e6c7fbd5 | 9297a48a | Limit | Target |
|---|--:|--:|--:|---|
| 1 MB, six rounds | 0.30; 0.49; 0.66 | 0.31; 0.84; 1.00 | 0.06 | p99 of 0.15: **missed** |
| The p99 of each round after the first | 0.39, 0.26, 0.40, 0.25, 0.32 | 0.40, 0.47, 0.39, 0.50, 0.50 | | |
| 100 MB, three rounds | 1.85; 2.17; 2.75 | 2.79; 5.30; 5.91 | 0.99 | p99 of 1.6: **missed** |
| 6% of a mounted 2 GB image | **5.3; 8.9;** 10.1 | 4.6; 7.3; 12.9 | Not counted | p99 of 6: **missed** |
| 1 MB beside the opens | 0.41; 0.91; 1.12 | | | Last in 0.3: **missed** |
| 100 MB beside the opens | 2.74; 3.83; 5.85 | | | |

- **The image is slower in the median and the p99,** and its readers took 9.9 GB from the servers instead of 8.3. One run cannot separate that from the hosts' noise.
- The gain for 100 MB is mostly in `open()`, which took 0.24 to 0.57 s instead of 0.85 to 2.5. No change aimed at that size, and 0.5.0 had 0.26 s on other machines, so it is probably noise or the new file system.
- 1 MB still spends 0.13 to 0.32 s in `open()` and 0.08 to 0.15 s in `read()`. Nearly all readers leave `open()` within 20 ms of each other, so they wait for a common step, presumably the writer's flush or the log. **It was not traced.**

The opens held 59,879 per second for 170 s, with a median of 5.9 ms, a p99 of 973 ms and a maximum of 4.4 s. No lease of their clients lapsed in that time.
