# The page cache for large new files

**Problem.** A new file above 32 MiB was read with `direct_io`, so each 10 KiB call of `tar` was a FUSE round trip. Cold `tar -x` took 4.1 times as long as on a local directory, and `fsck.erofs --extract` 18 times.
A copy from a cold mapping faulted single pages, because `memcpy` ran backwards through blocks larger than the read-ahead (KB346).

**Roofline.** A round trip takes 15 to 43 µs, so 10 KiB calls cannot exceed 0.25 to 0.7 GB/s. Through the page cache, there is one request per MiB, and the bound is the client's own 1.3 to 1.6 GB/s, overlapped with the tool.

All figures are from a 32-core machine at load averages of 40 to 200, with state on tmpfs.

## Read-ahead

`real_tools_handoff.py`, 256 MiB, one run each. The ratio is to a local directory.

| `read_ahead_kb` | `tar -x` | Requests | `fsck.erofs --extract` |
|---|--:|--:|--:|
| 128 | 2.1 | 2,181 | 2.9 |
| 1024 | 1.5 | 279 | 2.4 |
| 4096 | 1.3 | 281 | 2.3 |

For 1 MiB calls, 1024, 2048 and 8192 did not differ by more than the noise. The client reads 32 MiB ahead by itself, so the kernel only has to hide the daemon's latency.

The setting is also the size of a fault's read-around. For the whole mount, each fault of a writable mapping would count 2 MiB as possibly written, and a small library would be fetched whole.
The kernel copies the value into each descriptor at `open`. So the daemon writes it before the reply, and only when it changes. Concurrent opens can get each other's size, which costs only time.

## Which descriptors

The mode is fixed at `open`, before the first call shows its size. A wrong `direct_io` costs 3 to 17 times the time. A wrong page cache cost no measurable time with idle cores, but 0.5 to 1 CPU-s/GB, which a one-core worker lacks.

| Option | Outcome |
|---|---|
| Always the page cache | `cp` and `cat` took the same time, with 0.5 CPU-s/GB more in the tool. A second pass ran at 3 to 4.6 GB/s instead of 0.8 to 1.9 |
| `direct_io` until a program has shown small calls | Not built: the first run of each tool would pay the larger cost |
| Set `O_DIRECT` on the caller's descriptor after a large call | Not built: the application would see the flag |
| **The page cache until a program has shown large calls** | Built. A page READ does not show the call's size, so the daemon compares `/proc/PID/io` at the first READ and after 16 MiB |

A program whose file is opened again returns to the page cache. Three passes of `dd` over each of its later files ran at 0.8 to 1.1, 2.9 to 3.7 and 2.8 to 4.4 GB/s; before, all three ran at 0.5 to 2.0.

**A miss.** `fsbench --workloads=sequential` reads its warm pass at 3.1 GB/s instead of 1.2. After its handoff workloads, however, it is a known bulk reader, and its one warm pass stays direct.
Nothing at `open` tells that pass from a handoff, so only "always" would meet that target. The [page prefetch](page-prefetch.md) has since made that affordable.

A file above the page budget displaces its own pages, once per budget. That is still far cheaper than a round trip per call.

## Result

One run of each binary, as ratios to a local directory. Both verified every artifact. The newer one also has other changes of the same day.

| | `tar -x` | `fsck.erofs` | Sparse `cp` | `unsquashfs` | `strip` | `cp` | `cat` | `sha256sum` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| c900498 | 4.0 | 17.2 | 2.9 | 1.4 | 2.1 | 2.5 | 2.9 | 2.2 |
| Afterwards | 1.2 | 2.6 | 1.8 | 0.9 | 1.4 | 1.7 | 1.9 | 1.9 |

The input of `sha256sum` is still read directly: `mkfs.ext4` syncs several times, so its image does not count as written once, unless it is sealed.

## Sealed files

A sealed file's pages are in no range set, so no revoke, lapse or budget removes them, and they hold no descriptor. The watchdog invalidates only the attributes of such a node, which keeps `read` tied to the lease.
After the daemon's death it also leaves the size alone: raising it would expose the padding of a last page that is still cached.

A restore can undo a seal. Removing all sealed pages at the end of a session was rejected, because gigabytes of them would delay the pages that must be gone within the lease margin.
Instead, each OPEN and GETATTR compares the seal's data version and size.

## io_uring and AIO

`fio`, random 4 KiB reads of a cached file of 64 MiB at depth 32, in thousands per second. The target is 50.

| | `pread` | io_uring | AIO |
|---|--:|--:|--:|
| Without `O_DIRECT`, through the page cache | 381 | 279 | 262 |
| `O_DIRECT`, two runs | 34; 8 | 25; 30 | 34; 19 |
| The same with `FUSE_ASYNC_DIO` | 29; 9 | 42; 35 | 40; 40 |

Direct reads miss the target. They run one at a time, so their roofline is one round trip each: 23,000 to 67,000 per second.
`FUSE_ASYNC_DIO` gained a factor of 1.2 to 2.2, and still missed it on this loaded machine. It was not adopted, because it covers the whole connection. An asynchronous write would then release the inode lock
before its reply, and the requests of one large append could arrive out of order. `SizeSynchronizer` and `place_write` rely on neither happening.
