# Where the time of the full-size handoff goes

## Questions that one machine cannot answer

1. The swarm scheduler had run with at most 24 real readers. With 500 machines and 4 GB, how far is it from the hardware's limit, in which phase, and who is last?
2. Do 3,000 clients hold 60,000 cold opens per second for 10 minutes while machines lose power, and what does a handoff take beside that load?

## Method

**483 readers instead of 500,** because at most 500 machines were available: a 4-core writer, 16 4-core machines with a data and a metadata server each, and one-core readers with 4 GiB.
They are virtual, at a round trip of 2 ms. Their traffic passes a tunnel that uses their own cores, and their hosts take up to three quarters of a core away. Each figure is one run, and no read was wrong or failed.

```sh
benchmarks/handoff_profile.py sample SAMPLES --interface INTERFACE       # on every machine
capfs bench handoff --mount /mnt/capfs --listen w0:7200 --readers 483 --size 4GB --rounds 1 --writer stay-open --link-test 10s --timeline TIMELINE
benchmarks/handoff_profile.py report TIMELINE SAMPLES...
```

**The limit** is size / link rate. The rate is the median of the link test, in which every reader sends and receives TLS at once and does nothing else.
The writer's upload and the readers' downloads can overlap, so dirty bytes add nothing. CPU shares are from `/proc/stat` and the processes' counters, every 0.5 s.

## Before any change: 6d96b4d

| 4 GB to 483 readers; times from the last `write()` | Unlimited links | Workers at 300 Mbit/s |
|---|--:|--:|
| Link test: median; minimum, MB/s | 123; 22 | 35.8; 28.3 |
| **Limit, s** | **32.5** | **111.7** |
| **Last reader, s; over the limit** | **60.0; 1.85** | **144.9; 1.30** |
| p99, s; over the limit | 52.6; 1.62 | 138.5; 1.24 |
| The writer's calls, s; dirty at their end, MB | 7.8; 18 | 3.2; 3,901 |
| Told to start: half; 90%; last, s | 0.012; 0.018; 0.042 | 0.016; 0.023; 0.069 |
| `open()` returned: half; 90%; last, s | 0.25; 0.26; 0.31 | 106; 106; 107 |
| Last byte verified: half; 90%; last, s | 47.6; 47.6; 60.0 | 138; 138; 145 |
| Long tail, s | 12.4 | 6.6 |
| `read()` of 1 MiB on the median reader: median; slowest 1%, ms | 2.3; 152 | 0.7; 259 |
| Readers up to the 90%: computing in the daemon; in the application | 24%; 2% | 14%; 0.5% |
| Sending and receiving: the tunnel and the rest of the kernel | 42% | 27% |
| Waiting for the host's processor | 27% | 5% |
| Waiting for the disk; the disk is busy | 0%; 5% | 0%; 2% |
| Idle, waiting for chunks from peers | 5% | 53% |
| Their rate in; out, MB/s | 85; 83 | 29.3; 29.5 |
| Servers: idle | 65 to 86% (two sampled) | 75 to 90% |
| The last reader: stolen time; link test; bytes uploaded | 35 s; 22 MB/s; 4 MB | 35 s; 35.5 MB/s; 2,537 MB |
| The median reader: the same | 13 s; 137 MB/s; 4,404 MB | 2 s; 36.4 MB/s; 4,429 MB |

- **With unlimited links the readers are busy.** Two thirds of their core go to the tunnel and the host. No function of capfs has more than 1.7% in a profile.
- **The last ones are slower machines.** The last five lost 21 to 35 s to their hosts. The scheduler had already moved their uploads to others, so only their own download remained.
- **With limited links the readers wait.** All advance together at 82% of the link's rate, as 1,000 simulated readers do. That is coordination, so it was the thing to change.

| Smaller files, unlimited links: half; 90%; last, s | `open()` returned | Last byte verified | Limit |
|---|--:|--:|--:|
| 1 MB, the fourth of six rounds | 0.12; 0.14; 0.15 | 0.26; 0.31; 0.53 | 0.008 |
| 100 MB, the second of three rounds | 0.34; 0.36; 0.48 | 1.56; 1.59; 4.05 | 0.81 |

## The missing 18%

1 GB, nearly all dirty, at 300 Mbit/s on new mounts. The limit is 27.9 s.

| Variant | Median, s | p99 | Last |
|---|--:|--:|--:|
| ca5b182 | 33.5 | 33.8 | 37.2 |
| 6d96b4d, which is **slower** | 35.3 | 35.6 | 36.2 |
| `--read-ahead-size` 64 MiB | 34.1 | 34.5 | 37.4 |
| 128 MiB; 9% then come from the servers | 32.7 | 33.6 | 57.4 |
| 256 MiB | 33.0 | 35.2 | 41.5 |
| Low ranks fetch earlier, by 8 MiB for each level below them | 34.2 | 34.7 | 46.8 |
| At least 8 transfers at once instead of 4 | 33.9 | 34.2 | 35.1 |
| **Both** | 31.7 | 32.9 | 37.5 |
| Both, with 2 transfers for each holder, 12 MiB for each level and twice the permitted lag | 31.8 | 34.9 | 37.1 |
| Earlier fetches, and 10% from the servers instead of 2.6% | 33.0 | 34.3 | 41.9 |
| Both, and 10% from the servers | 30.6 | 31.8 | 36.2 |

**Wrong guess: the read-ahead is too short for the swarm's depth.** It is, but eight times as much gained only 7%. The other part is a closed queueing network:
a reader places its W transfers without knowing the holders' queues, which leaves links busy W / (W + 1) of the time, or 80% for 4. More transfers lengthen each hop, so the two changes need each other.
The larger share was rejected, because the same servers carry the rest of the farm. The last readers that were examined had lost 57 to 69% of their time to the host.

## Two regressions that only this size showed

| Case | ca5b182 | 6d96b4d | Cause |
|---|--:|--:|---|
| 6% of a mounted 2 GB image at 300 Mbit/s: bytes fetched; seconds after the flush | 7.8%; 7.3 | 12.5%; 11.2 | The kernel's read-ahead of 2 MiB also applied to the loop device's descriptor |
| The application's share of its core while it reads a new mount's first large file | 2% | 14 to 22% | An unknown program's first file went through the page cache |
