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
