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

1 GB, nearly all dirty, at 300 Mbit/s on new mounts. The limit is 27.9 s. The variants from the sixth row on are commit 3fae7d5.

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

## After the changes: bbc365a

The same set-up on another 500 machines, whose hosts took more: 14% of a reader's core at 300 Mbit/s, against 5%. Each figure is one run, and no read was wrong or failed.
The changes are 0b20ae1 (earlier fetches and more transfers) and 0d02aff (direct reads of an image), but the commit has everything else since 6d96b4d too.

| 4 GB to 483 readers; times from the last `write()` | Unlimited links | Workers at 300 Mbit/s | Unlimited, beside 60,000 opens/s |
|---|--:|--:|--:|
| Link test: median; minimum, MB/s | 115; 30 | 35.7; 20.6 | As without load |
| **Limit, s** | **34.8** | **112.0** | **34.8** |
| **Last reader, s; over the limit** | **68.9; 1.98** | **160.4; 1.43** | **97.6; 2.80** |
| p99, s; over the limit | 56.0; 1.61 | 132.8; 1.19 | 88.1; 2.53 |
| The writer's calls, s; dirty at their end, MB | 7.7; 18 | 3.6; 3,882 | 7.2; 752 |
| Told to start: half; 90%; last, s | 0.017; 0.022; 0.063 | 0.021; 0.029; 0.072 | 0.017; 0.026; 0.13 |
| `open()` returned: half; 90%; last, s | 0.33; 0.36; 0.44 | 121; 121; 121 | 2.2; 2.3; 3.0 |
| Last byte verified: half; 90%; last, s | 48.3; 48.3; 68.9 | 128; 129; 160 | 69.1; 69.6; 97.6 |
| Long tail, s | 20.6 | 31 | 28.0 |
| `read()` of 1 MiB on the median reader: median; slowest 1%, ms | 2.2; 173 | 0.9; 21 | 2.9; 226 |
| Readers up to the 90%: computing in the daemon; in the benchmarks | 25%; 2% | 16%; 0.4% | 21%; 9% |
| Sending and receiving: the tunnel and the rest of the kernel | 42% | 32% | 42% |
| Waiting for the host's processor | 28% | 14% | 27% |
| Waiting for the disk; the disk is busy | 0%; 6% | 0%; 3% | 0%; 5% |
| Idle, waiting for chunks | 3% | 36% | 2% |
| Their rate in; out, MB/s | 83; 82 | 31.5; 32.4 | 58; 57 |
| Servers: idle | 72 to 91% | 25 to 91% | 15 to 53% (14 sampled) |
| The last reader: stolen time; link test; bytes uploaded | 39 s; 30 MB/s; 5 MB | 95 s; 21 MB/s; 15 MB | 47 s; not run; 9 MB |
| The median reader: the same | 14 s; 124 MB/s; 4,938 MB | 8 s; 35.3 MB/s; 4,534 MB | 18 s; not run; 4,213 MB |

- **With limited links the median fell from 1.24 to 1.14 times the limit,** and the links carry 88% of their rate instead of 82%. The median reader ends 7 s after the flush instead of 32, but the flush took 121 s instead of 106.
- **With unlimited links nothing was gained** over 6d96b4d: the readers had no idle time to use.
- **The last reader is later in both cases.** It lost 56% and 59% of its time to its host.

| Smaller files, unlimited links: half; 90%; last, s | `open()` returned | Last byte verified | Limit |
|---|--:|--:|--:|
| 1 MB, the fourth of six rounds | 0.15; 0.15; 0.21 | 0.30; 0.40; 0.55 | 0.009 |
| The same beside the opens | 0.21; 0.24; 0.39 | 0.37; 0.44; 0.70 | |
| 100 MB, the second of three rounds | 0.26; 0.27; 0.34 | 1.61; 1.67; 2.27 | 0.87 |
| The same beside the opens | 0.73; 0.77; 0.89 | 2.69; 2.80; 4.55 | |

### Against ca5b182

With unlimited links both ran on the same machines, minutes apart. At 300 Mbit/s, ca5b182 is from the first set of machines. Bold marks where bbc365a is slower.

| Median; p99; last over all rounds, s | bbc365a | ca5b182 |
|---|--:|--:|
| 1 MB, six rounds | 0.29; 0.43; 0.55 | 0.82; 1.39; 1.48 |
| 100 MB, three rounds | 1.70; 2.09; 2.60 | 1.76; 2.82; 3.64 |
| 4 GB | 48.3; **56.0; 68.9** | 52.7; 53.2; 61.3 |
| 6% of a mounted 2 GB image | **5.5; 11.3;** 13.0 | 5.1; 9.2; 15.5 |
| 1 GB at 300 Mbit/s, two runs | 32.8; **34.4;** 35.3 and 32.8; **36.5; 41.6** | 33.5; 33.8; 37.2 |
| The image at 300 Mbit/s | **56.4; 62.5; 63.6** | 51.7; 55.2; 60.7 |
| Its bytes fetched; the median's seconds after the flush | 7.9%; **9.0** | 7.8%; 7.3 |

The gain for 1 MB is in `open()`, with a median of 0.13 s against 0.59. The image's excess bytes are gone, but only about half of its excess time. One run cannot separate the other losses from the hosts' noise.

## Question 2: the farm's load

```sh
capfs bench opens --listen w0:7400 --clients 2898 --rate 60000 --duration 10m --files 16000
capfs bench worker --coordinator w0:7400 --cache-directory DIRECTORY --clients 6 --max-prefetched-entries 0 --cache-size 1GiB --memory-cache-size 32MiB     # on each reader
```

**The rate holds, with no lapse or lost session. The tail latency is seconds, and all six handoff targets are missed.** There are 16 shards of five replicas, and cold lookups are granted without a commit.
The handoffs ran from second 40 to 187. At second 442, the machine with shard 0's leader and a data server lost power, as did 12 readers. Its servers restarted 25 s later, when 12 more readers lost power.

| | 45 s with nothing else | 10 minutes with handoffs and faults | Target |
|---|--:|--:|---|
| Clients in the report | 2,898 | The 2,754 survivors | 3,000 |
| Cold opens per second; those scheduled for these clients | 59,835; 60,000 | 57,013; 57,019 | 60,000 |
| Open: median; p99; maximum, ms | 4.0; 470; 2,819 | 5.6; 1,174; 12,482 | |
| Failed lookup: median; p99, ms | 0.12; 8.4 | 0.15; 30 | |
| Lapsed leases; lost sessions; wrong; failed | 0; 0; 0; 0 | 0; 0; 0; 0 | 0 |
| The longest open in the 20 s after the leader's loss; after its restart, s | | 1.7; 3.9 | |
| The last client is ready, s | 21.7 | 18.0 | |
| Servers: capfs; tunnel and kernel; stolen; idle | 16%; 27%; 15%; 41% | 17%; 26%; 16%; 41% (seconds 250 to 435) | |
| Cores of capfs on all servers | 10.3 | 10.1 on the 15 sampled | |

Shard 0 had a new leader within 0.7 s. The servers evicted exactly the 144 dead clients during the load, and `fsck` found nothing afterwards.

| p99 of the handoff | Idle | Target | Beside the opens | Target |
|---|--:|---|--:|---|
| 1 MB, s | 0.43 | 0.3: **missed** | 1.69 | 0.6: **missed** |
| 100 MB, s | 2.09 | 1.6: **missed** | 4.13 | 3.2: **missed** |
| 4 GB, over the limit | 1.61 | 1.1: **missed** | 2.53 | 2.2: **missed** |

The 1.69 s is the first round, in which the benchmark needed 1.0 s to start its readers. The last reader of the other five rounds took 0.67 to 0.98 s.

**Not shown:** reads of 25 GB/s for 10 minutes (the 4 GB handoff delivered 28 GB/s for 70 s, of one file), many files, and a silent failure. A machine that lost power refused connections at once, and the watchdogs of its mounts survived and ended their sessions; the benchmark's clients had none.

## What stands in the way

| Miss | Obstacle | Measurement |
|---|---|---|
| 4 GB, unlimited links | The readers' one core | It is idle for 3% of the time. The tunnel, the kernel and the host take 70%, and capfs 25% |
| The last reader of 4 GB | A slow machine must still download the whole file | Its link test gave 30 MB/s, at which 4 GB takes 132 s. It uploaded only 5 MB |
| 4 GB at 300 Mbit/s | The writer's flush | It takes 121 of the median reader's 128 s, at 31 MB/s. The writer lost 20% of its cores to its host, and one server 60%. Whether the servers' uploads to the swarm slow it was not measured |
| 1 MB | Latency, not bytes | The median reader spends 0.13 s in `open()` and 0.11 to 0.15 s in one `read()`, in the later rounds, against 0.009 s on the link. Neither was traced |
| The opens' p99 | Leaders whose hosts take their cores | In seconds 200 to 435, the worst server lost a median of 46% of its cores. That share correlates with the longest open at 0.64; the worst reader's, at 0.14 |

Two observations remain **unexplained**:

- **A backlog grew for 30 s near the end,** from second 560, until opens took 12.5 s, and then drained in 4 s. Throughput was about 1.5% short meanwhile. Shard 2's leader was losing 40 to 55% of its cores to its host, and was replaced within 3 s of the drain. The report does not say which shard was slow. If it was that one, a slow leader keeps its shard as long as it sends heartbeats.
- **Seven leaders were replaced without a fault** during the load. In the four cases with samples, the host was taking 46 to 56% of the leader's cores. Each shard returned to that same, preferred server 15 to 22 s later.
