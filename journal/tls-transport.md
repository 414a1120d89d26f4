# TLS transport: OpenSSL on memory, 256 KiB for each system call

## Problem

All file data crosses TLS, and a reader should get well over 1 GB/s from one connection. Leases and revokes share connections
with other traffic and must not wait behind it.

The roofline of a connection is one core's AES-128-GCM rate. `openssl speed` gave 4.35, 2.08 and 2.24 GB/s after the three
rounds below, on a shared 32-core AMD EPYC virtual machine whose load average rose from 3 to 8. That spread is also the noise.

## Options

`asio::ssl::stream` and OpenSSL on the socket both make a system call for each 16 KiB record. We did not build them. We gave
OpenSSL a BIO on memory, and varied the bytes per system call (`kBatchSize`), so the 16 KiB row stands for them. Kernel TLS was
not tried: it needs a kernel module on every worker, and OpenSSL 3.0 offloads only the sending side of TLS 1.3.

`rpc_benchmark`, three alternating rounds, each row one change from the chosen design:

| Variant | 1 connection, GB/s | 4 connections, GB/s | High-priority median, µs |
|---|---|---|---|
| **Chosen: 256 KiB** | 1.48, 1.60, 1.38 | 4.77, 5.05, 3.82 | 740, 400, 1062 |
| 16 KiB | 0.89, 0.97, 0.85 | 3.63, 3.47, 2.86 | 1184, 1366, 1404 |
| 64 KiB | 1.61, 1.77, 1.07 | 5.22, 4.82, 4.46 | 658, 841, 904 |
| 1 MiB | 1.10, 1.28, 0.96 | 5.00, 4.19, 3.58 | 985, 1082, 1139 |
| No `TCP_NOTSENT_LOWAT` | 2.00, 1.31, 1.38 | 4.91, 4.18, 3.94 | 1023, 861, 797 |
| No `SSL_MODE_RELEASE_BUFFERS` | 2.05, 0.95, 1.32 | 5.17, 3.62, 4.05 | 753, 1152, 781 |
| jemalloc | 1.51, 1.29, 0.94 | 5.38, 4.12, 3.71 | 479, 1115, 1173 |

## Choice

- Batching gains a factor of 1.6 over one record per system call. 64 and 256 KiB cannot be told apart, and 1 MiB is worse.
- One connection reaches about two thirds of the cipher's usual rate. The rest is the kernel's copy and two copies inside
  OpenSSL. More throughput comes from more connections, which is why network threads are shared and connections spread over them.
- The batch buffers belong to the thread, and OpenSSL releases its own, so thousands of idle connections hold none. Releasing
  them had no measurable cost.

## Wrong guesses and failures

- We expected glibc's allocator to cost page faults on every 1 MiB payload. jemalloc made no measurable difference here.
- We expected `TCP_NOTSENT_LOWAT` to cut the high-priority latency. On loopback it does nothing measurable, because the sender's
  cipher is the bottleneck and the socket buffer stays empty. It stays for links that are slower than a core; that is unmeasured.
- ThreadSanitizer reported a race between two first handshakes, on the extensions of the authority's certificate, which OpenSSL
  parses at first use. The context now parses them before threads share it.
- OpenSSL 3.0 never updates keys by itself, and a busy connection passes the AES-GCM record limit in minutes. The session
  counts records and updates the key.

## Our own record layer

With [the hash replaced](data-pipeline.md), OpenSSL's cipher was the largest cost in user space. CPU-seconds per GiB for 16 KiB records in the core's cache:

| Library | Cost |
|---|---|
| OpenSSL 3.0, which has no VAES code | 0.48 |
| libgcrypt 1.10 | 0.36 |
| Intel multi-buffer crypto 1.3, AVX2 without VAES | 0.31 |
| The same with VAES and AVX-512 | 0.06 |

An OpenSSL provider around that library would keep OpenSSL's record layer, with its copy on each side. It was not built. We take the traffic secrets after the handshake, as
kernel TLS does, and protect the records ourselves: about 200 lines for one cipher suite, alerts and key updates. The wire format is unchanged, and a test exchanges padded
records and key updates with OpenSSL. The OpenSSL session is freed after the handshake. The change took a reader from 3.1 to 2.7 CPU-s per GiB and the data servers from 2.0
to 1.4.

We expected encryption directly from the chunk to beat a copy. For a chunk outside the core's cache it cost 0.22, with software prefetch 0.24 to 0.28, and a copy followed by
encryption in place 0.12 to 0.18. In the data servers' profile the copy gained less: 0.20 became 0.17.

## The record layer against RFC 8446

A comparison with sections 4.6.3, 5, 6 and 7 found no fault in the keys, nonces, sequence numbers, padding or size limits. The tag is compared in constant time, and
a record's bytes count for a frame only after that. It found these faults, each now with a test:

| Fault | Effect |
|---|---|
| The Intel library 1.3 selects its code by CPUID and never reads XCR0 | `SIGILL` at the first connection where the kernel has disabled AVX. Reproduced with `qemu-x86_64 -cpu Haswell,-xsave`. Such a machine now uses OpenSSL's cipher |
| No `close_notify` and no error alert was sent | The sender of a corrupted record saw only a closed connection |
| OpenSSL agreed to `max_fragment_length`, and our writer ignored it | A client that asked for it received records above its limit. capfs does not ask |
| A key update that spans records was refused | None between capfs processes |

The plaintext of a record that fails authentication stayed in the unfinished frame, which is never delivered. It is now erased as well.

## A current OpenSSL instead of our record layer

We would delete the record layer if a current OpenSSL came within 10%. `build/bin/tls_benchmark` gives the CPU time of both sides together, in memory. We linked the same objects with
Debian's 3.0.19 and with conda-forge's 4.0.1. Three alternating runs, at a load average of 17 to 20 on 32 cores:

| | OpenSSL 3.0 | capfs on 3.0 | OpenSSL 4.0 |
|---|---|---|---|
| Records, s per GiB | 0.577, 0.552, 0.559 | 0.121, 0.116, 0.121 | 0.192, 0.193, 0.192 |
| Handshake on 1 thread, µs | 964, 860, 889 | 920, 829, 746 | 708, 564, 721 |
| Handshake on 8 threads, µs | 3,352, 4,105, 3,818 | 1,054, 977, 1,107 | 640, 650, 773 |

OpenSSL 4.0 costs 60% more per byte in this layer, so the record layer stays. The difference of 0.07 s per GiB is a much smaller part of a whole transfer, which we did not measure with it.
Distribution decides the rest: Debian 12 has no such package, so every build would need a second package source, and every OpenSSL advisory a release of capfs.

## Cheaper handshakes

On 8 threads, a handshake in OpenSSL 3.0 costs four times the CPU of one on a single thread. To decode a certificate's key, it searches all key types and decoders, under shared locks.
Handshakes now use a library context whose provider forwards to the default one, but lists three key types and one decoder. That is the middle column: a factor of 3.6 under concurrency,
and little on one thread. The public-key operations alone take about 400 µs for both sides, by `openssl speed`.

| Also tried, in a separate program on one thread | Result |
|---|---|
| Session tickets | The client fell from 468-724 to 198-270 µs, but the server rose from 455-700 to 586-798 µs. A reader's first contact with a peer, and a restarted client, have no ticket |
| No verification of the chain, as the bound for a cache of verified certificates | 70 to 140 µs less on each side. Not built: it gains only where certificates repeat, and it would replace OpenSSL's checks with ours |
| The forwarding provider with OpenSSL 4.0 | No connection at all: `error instantiating drbg`. It is now used only with 3.0, and was tested with 3.0.19 and 3.0.22 |
