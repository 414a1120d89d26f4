# Caching a rebuilt file as references

## Problem

A reader that received 3% of a rebuilt tar file wrote 3 times as much to its cache as a cold reader, because it stored the assembled chunks uncompressed, and used 1.25 times the CPU time.
The targets were 0.2 and 0.8, and no loss of time on a fast link. [The cache's format](../docs/formats/disk-cache.md#recipes) describes the result.

## Options

| Option | Result |
|---|---|
| Compress the assembled chunk | 1.3 to 2.7 CPU-s/GB for a ratio of 1.0 |
| Pieces as the unit of storage and hashing | Not built. It changes every digest, and needs reference counts for pieces on the servers |
| References to any cached chunk | Chains without a bound |
| References, and an assembled chunk is no source | The third version would fetch the second one's changes again |
| **References to stored blocks only, flattened at the write** | Chosen. A recipe is an ordinary record, so eviction, recovery and `cache verify` are unchanged |

No reference count protects a source. A recipe is a hint like a piece hash: each read checks the digest, and a lost source is a miss.

## Results

A tar file of 280 MB in which 2% of the files change for each version. Six data servers, links limited by `tc`, state on tmpfs, one run each on a heavily loaded machine.
Each cell has the seconds, the client's CPU-s/GB and the MB written to its cache.

| | 1 Gbit/s, before | After | 10 Gbit/s, before | After |
|---|---|---|---|---|
| Cold reader | 0.99; 3.0; 96 | 0.85; 3.0; 96 | 0.53; 2.6; 96 | 0.51; 2.1; 119 |
| Reader of version 2 | 0.73; 3.8; 278 | 0.71; 2.9; 5 | 0.77; 3.8; 278 | 0.45; 1.9; 116 |
| Its second read | 0.20; 0.8; 0 | 0.39; 2.2; 0 | 0.23; 0.8; 0 | 0.26; 1.0; 0 |
| Reader of version 3 | 0.74; 3.1; 269 | 0.65; 3.9; 11 | 0.59; 3.1; 269 | 0.55; 2.1; 113 |
| Writer of version 2 | 0.76; 3.0; 278 | 0.60; 2.4; 7 | 0.65; 2.9; 278 | 0.64; 3.7; 116 |
| The servers' CPU-s/GB for that | 8.6 | 8.5 | 8.5 | 4.3 |

On the slow link the cache writes are 0.05 of a cold reader's, and the CPU time 0.96. The cost: a second read, and the assembly of the third version, now decode the first version's
blocks, where they used to read plain ones.

## The missed target

A rebuilt reader must still decode, hash and deliver every byte. It saves only receiving and caching the encoded bytes, and adds reading the sources, a copy and a second request.
Samples at 8 kHz for LZ4 blocks on loopback, with pieces forced on:

| | Cold | Rebuilt |
|---|--:|--:|
| Decoding | 960 | 1,280 |
| BLAKE3 | 550 | 690 |
| Kernel | 2,510 | 1,960 |
| AES-GCM | 200 | under 30 |
| Copies and allocations | 340 | 880 |
| The rest, which is flat: matching, messages, coroutines | 850 | 1,500 |

There, an assembly took 0.51 s against 0.35 s cold, so a client uses no pieces on a fast link, and both ratios are 1. `--pieces-on-fast-links` restores them. We first planned to exempt only small files, assuming that the round trip was the cost.
A ratio of 0.8 needs digests that cover pieces, so that reused bytes are neither copied nor hashed.
