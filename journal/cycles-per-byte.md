# Fewer cycles per byte

## Problem

Zstandard took 56% of a writer's CPU time for a tar file, 36% of a reader's and 25% of the data servers', also on links that had no use for the saved bytes.
[Block encoding](../docs/formats/block-encoding.md) describes the result. All figures are from a heavily loaded machine.

## Codecs

A tar file of 285 MB of system files, in blocks of 64 KiB:

| | Encoding, CPU-s/GB | Decoding | Size |
|---|--:|--:|--:|
| Zstandard, level 1 (kept for slow links) | 2.73 | 0.86 | 28.9% |
| Zstandard, level -3 | 2.03 | 0.65 | 36.5% |
| LZ4, acceleration 1 | 1.51 | 0.38 | 38.6% |
| **LZ4, acceleration 4** | 1.26 | 0.33 | 41.4% |
| LZ4, acceleration 16 | 1.00 | 0.33 | 50.1% |

An LZ4 block needs no tag, because none can start with Zstandard's magic number. The store's version still rises, so that 0.4.0 refuses the directory.

## The choice

**LZ4 needs evidence of a fast link.** The opposite default, LZ4 until the uploads queue, is wrong for the main job: `tar` writes more slowly than a 1 Gbit/s link carries
its LZ4 blocks, so no queue forms, and every reader then needs 43% more link time. The evidence is a lower bound: the bytes of the uploads that both started and ended
within an interval. Counting all acknowledgements would mistake the end of a slow disk sync for a fast link.

A writer that Zstandard limits sends too little to see that rate. Its backlog selects LZ4, which then supplies the evidence. A backlog of LZ4 selects plain blocks.
The writer cannot see its readers' links, so `--compression zstd` remains for a fast writer with slow readers.

## Servers check a CRC32C

The primary decoded and hashed each chunk: 1.2 CPU-s/GB with Zstandard. Now all members check the writer's CRC32C of the encoded bytes, as the others already did. So does a repair.
The cost: a writer that damages bytes between hashing and encoding them is no longer refused. Its readers get `EIO`, never other bytes, because they check the digest.
A writer that damages them before the hash was never detected.
That lost synced data, so the primary decodes again: [KB690](bugs/kb690-encoding-fault-loses-synced-data.md) has the cost. The results below are without that check.

## Results

`real_tools_handoff.py --cases dd`, CPU-s/GB of the tar file, medians of three alternating runs at a load average of 150 to 200 on 32 cores:

| | Writer | Three servers | Reader |
|---|--:|--:|--:|
| tmpfs, before | 4.6 | 3.9 | 2.4 |
| tmpfs, after | 3.5 | 3.1 | 1.9 |
| ext4, before | 4.6 | 4.5 | 2.3 |
| ext4, after | 3.3 | 3.6 | 2.0 |
| Target | 3.5 | 2.4 | 1.7 |

One run on tmpfs took 5.8, 4.0 and 2.3, and nearly three times as long. Its uploads probably never reached 200 MiB/s, so that it kept Zstandard.
A second read from the disk cache fell from 1.6 to 1.0: decoding 0.35, the FUSE reply 0.35, and reading and checksumming the cache 0.2.

Each change by itself, in single runs: not decoding takes the servers from 4.2 to 2.9. LZ4 takes the writer from 4.7 to 3.4 and the reader from 2.2 to 1.8, but returns the servers to 3.4,
because they handle 43% more bytes. Incompressible data gains only the primary's hash, 0.2 of 6.6, so `fsbench` hardly changes.

## The missed targets

Shares of the samples on tmpfs:

| Servers | | Reader | |
|---|--:|---|--:|
| Writing to tmpfs, mostly allocating and zeroing pages | 21% | LZ4 | 17% |
| `send`, `recv` and `epoll_wait` | 23% | Writing the cache | 14% |
| TLS records | 14% | The FUSE reply's copy | 10% |
| Handlers, a flat profile | 12% | BLAKE3 | 10% |
| Page faults | 5% | TLS records and `recv` | 8% |
| CRC32C | 4% | Page faults | 4% |

Nothing is hashed twice, and the only copy in user space precedes the encryption. The roofline of 1.2 for the servers assumes `O_DIRECT`, which tmpfs lacks and which a server with more
than four cores [does not use](server-direct-io.md).

| Not done | Reason |
|---|---|
| One CRC32C for the check and the record | 2% of the servers' time |
| Huge pages for all allocations | At most the 4 to 5% of the page faults. Four runs were within the noise, and it raises the resident memory |
| Compressing in the job that hashes | A chunk that waits for a slot would hold both forms, and the backlog would no longer show the bottleneck |
| No piece lists on a fast link | 0.2 CPU-s/GB of the writer, but readers on slow links need them |
