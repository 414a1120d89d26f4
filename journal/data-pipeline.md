# The data pipeline: cost per byte

## Problem

A handoff of 1 GiB to 8 readers on one machine, with all state on tmpfs, took 3.3 s when the machine was idle, and 4.2 to 4.6 s and 64 to 68 CPU-seconds under other load. The targets are 2.5 times the speed of the
best other system with half of its CPU time (44 s). On one-core workers, CPU per byte also limits how fast readers can forward chunks.

All figures are from a virtual machine with 32 AMD EPYC cores, which other jobs kept at a load average of 20 to 160. Repeated runs of one binary took 41 to 52
CPU-seconds for the same handoff, so a change below 20% shows only in a profile or in a narrower measurement.

## Roofline

CPU-seconds per GiB, from small programs that do one thing on one core.

| Step | Input in the core's cache | Otherwise |
|---|---|---|
| `memcpy` | 0.03 | 0.17; 0.29 on each of 24 threads (47 GB/s in total) |
| CRC32C | 0.03 | |
| SHA-256, OpenSSL; without the SHA extensions | 0.83; 2.56 | |
| BLAKE3 of 64 KiB blocks | 0.16 | |
| AES-128-GCM, OpenSSL 3.0; Intel multi-buffer library | 0.48; 0.06 | 0.12 to 0.22 for the latter |
| Write to new pages of a tmpfs file; read | | 0.57 to 0.72; 0.21 |
| Write to new pages of an ext4 file; read; either with `O_DIRECT` | | 0.31 to 2.8; 0.06; 0.09 to 0.19 |
| First touch of anonymous memory, small pages; huge pages | | 0.63 to 0.74; 0.08 to 3.9 |

The wide ranges have one cause. The hypervisor takes back memory that has been free for 2 s, and the next touch costs a fault in the host. In one handoff on an
otherwise idle machine, clearing such pages was 57% of 169 CPU-seconds.

| Path | Steps | Bound |
|---|---|---|
| One reader | Server: read, CRC, encrypt, send. Client: receive, decrypt, hash, CRC and cache write, FUSE reply. Seven passes outside the cache at 0.2, the hash, and the tmpfs write | 2.2 CPU-s per GiB |
| Handoff to 8 readers | That 8 times; for the writer, three transfers, two hashes and four tmpfs writes | about 23 CPU-s, of which 12 GiB of new tmpfs pages are 8 |
| One thread of 1 MiB `read()` calls | In sequence: the caller pins its pages (110 µs), the daemon's reply copies them (150 µs), the caller checks the data (35 µs) | 3.5 GB/s without any wake-up |
| One thread of 1 MiB `write()` calls | The same with a copy of 290 µs, and 45 µs to generate the data | 2.2 GB/s |
| Disk, direct writes | 1.0 to 1.8 GB/s, depending on the other jobs | a third of that for a synced write |

So half the other systems' CPU time is at the roofline of this design, which writes a disk cache for each reader. The other systems keep their
readers' copies in the kernel's page cache, and the time for those pages is charged to the application.

## What each change gained

A cold read of 512 MiB by one client. Each row adds one change to the row above. The binaries ran in turn, three times.

| Change | Reader, CPU-s per GiB | Data servers, CPU-s per GiB | Reader's page faults, thousands | Reader's peak RSS, MiB |
|---|---|---|---|---|
| Before | 3.78, 3.92, 3.64 | 1.88, 2.08, 1.96 | 75 | 310 |
| BLAKE3 for blocks | 3.08, 3.66, 2.86 | 2.04, 2.10, 1.58 | 76 | 312 |
| [Own TLS record layer](tls-transport.md) | 2.72, 3.20, 2.56 | 1.44, 1.74, 1.18 | 78 | 315 |
| Buffers in huge pages | 4.12, 5.16, 4.06 | 1.24, 1.58, 1.24 | 3 | 362 |
| Memory released behind a long stream | 2.30, 2.66, 2.36 | 1.32, 1.46, 1.32 | 2 | 107 |
| Verification on the network thread | 2.06, 2.68, 2.40 | 1.16, 1.54, 1.22 | 2 | 106 |
| `SO_RCVLOWAT` within a large frame | 1.90, 2.06, 2.14 | 1.12, 1.26, 1.14 | 2 | 121 |

With the whole cluster confined to one core, the reader went from 5.0 to 2.0 CPU-s per GiB and the data servers from 2.5 to 1.1. For a write, the client went from 4.4
to 3.6 and the three servers together from 9.9 to 8.3 (one run of 256 MiB).

**The hash.** Multi-buffer SHA-256 from the Intel library costs 0.28 with AVX-512, 0.52 with AVX2 and 1.8 with neither that nor the SHA extensions. It needs 16 inputs at
once, which a single block does not have, and it did not hash 65,536 bytes. BLAKE3 is faster and needs only one block. It is slower than SHA-256 for short inputs (1.9
at 512 bytes), so the digest over the block hashes stays SHA-256. Debian 12 has no BLAKE3 package for C, but LLVM's support library exports the reference
implementation. Checking only a CRC of data from a server would save another 0.13, but most bytes of a handoff come from peers, which need the hash.

**Huge pages alone were a loss.** Presumably they come from memory that the hypervisor has taken back, while small pages often come from fragments that it has not. jemalloc's
`thp:always` was worse for the same reason (53 to 54 CPU-s against 40 for the handoff). They pay once few buffers are reused. With the release of memory in place,
warm reads ran at 1,462, 2,121, 1,100 and 1,301 MB/s, and at 938, 1,435, 1,002 and 1,050 with `PR_SET_THP_DISABLE`. CPU time for cold reads and writes did not differ
beyond the noise. This reverses the choice in [allocator.md](allocator.md) for chunk-sized buffers.

**Cache files.** tmpfs, like ext4, serializes the writes to one file. Inserting 4 GiB ran at 3.58, 3.51 and 3.20 GB/s through four files in rotation, and at 6.21 and 4.79
through the least busy of eight. Eight append streams in the data servers changed nothing measurable, and they keep four.

## Where the time goes now

The handoff took 2.3, 2.8 and 4.4 s and 38 to 45 CPU-seconds at a load average of 110 to 135. One profile of 41 CPU-s, with peer transfer:

| Share | CPU-s |
|---|---|
| Writes to tmpfs: 3 replicas and 9 caches | 12.1 |
| First touch of the buffer pools of 12 new processes | 4.8 |
| TCP: send, receive, soft interrupts | 6.3 |
| Encryption and decryption | 3.2 |
| TLS handshakes between peers | 1.3 |
| Hashing and other code in user space | 6.5 |
| Scheduling, wake-ups, `epoll` | 2.8 |
| FUSE copies | 1.6 |
| CRC32C, reads from tmpfs, the rest | 2.7 |

With the cores oversubscribed, the lower CPU time hardly shows in the elapsed time. In two alternating rounds the handoff went from 7.6 and 4.7 s (63 and 70 CPU-s) to 4.6 and
5.2 s (45 and 51), and the cold read from 560 to 640 MB/s. In nine such cold reads the client's threads ran for 1.6 to 2.1 s and waited in run queues for 1.7 to 4.3 s; turning
off peers or polling made no difference above the noise. None of this was measured on an idle machine.

On ext4 with a disk that wrote 1.0 GB/s, the handoff took 3.7 s against a roofline of 4.3 s (three copies and one read at that rate; the read comes from the page cache). A write with
`fsync` ran at 446, 535 and 573 MB/s. Directly after a handoff it ran at 188 to 361 MB/s, while the same disk discarded the removed file and held 9 GiB of dirty cache pages.

With a full disk cache of 256 MiB, a cold read ran at 920 MB/s against 1,095 with an empty one (one run each).

## Not done

- **Skipping cache writes when they fall behind** would remove the largest row above, but a second read, a rebuilt image and every peer depend on them.
- **A smaller read-ahead window**, to keep chunks in the processor's cache: 3 MiB took 47 and 40 CPU-s, 32 MiB took 46 and 42.
- **Mapping files instead of `pread`:** mapping and checksumming cost 0.24 on tmpfs and 0.16 on ext4, no less than the copy, and a disk error becomes a signal.
- **`O_DIRECT` in the data servers** saves CPU, but the first reader would then wait for the device (2.5 GB/s). It was measured only in the small program.
- **A warm read at page-cache speed** needs a page-cache descriptor, which only a settled file gets. The same loop read a local tmpfs file at 4.6 GB/s.

## On an idle machine

An idle machine did not shorten the handoff. With the machine to itself, `5f5c12c` took 2.63, 3.23 and 3.31 s and 50 to
58 CPU-seconds for the handoff, and `beb1ca9` 6.23, 3.71 and 4.04 s and 68 to 126. The median gain is a factor of 1.2 in both.

On ext4, a write with `fsync` directly after the handoff and the storm ran at 95, 72 and 104 MB/s, on a disk that wrote 1.5 to 1.8 GB/s. CephFS reached 364.
The dirty pages of the nine disk caches are the suspect; no run has isolated them. [The earlier figures](speed-before-0.5.0.md#one-machine) have the tables.
