# Consistency runs before 0.5.0

[The release check of 0.5.0](release-check-0.5.0.md) has replaced these in the manual.

[`capfs check`](../docs/checking.md) ran commit 33ee3d4 for 210 s on 73 virtual machines of one or two cores, with its recorder on one more: three metadata servers with three shards,
six data servers, and 64 mounts with peer transfer and links of 300 Mbit/s. The workers had `--image-size 64MiB --files 32`. The mounts had default settings, except that
eight had `--cache-size 256MiB --keep-watchdog-in-cgroup`. **It found no wrong byte in 247,523 checked operations.** Today's checker would report its two hung mounts, and the two synced files that needed a recovery.

| Fault | Count |
|---|---:|
| An image's writer killed, or paused for 11 to 15 s, just after readers began to open the image | 18 and 18 |
| 32 mounts partitioned for 14 s: in both directions, only to the servers, and only from them | 1 each |
| Power loss of a metadata server, which returned with its own, an empty or an old disk | 1 each |
| Power loss of a data server, which returned with an empty or an old disk | 1 each |
| Power loss of all servers | 1 |
| Power loss of a worker | 2 |
| A worker's daemon and watchdog killed together, after which its [mount hung](../docs/consistency.md#limits) and left the run | 2 |
| A metadata server's and a data server's disk limited to 50 operations per second for 20 s | 1 each |
| The wall clocks of 49 machines stepped by an hour, forward or back | 2 |

351 recoveries made incomplete files readable. Two of those files had been synced, but had [possibly written pages](../docs/consistency.md#lost-writes). Afterwards the cluster was fully replicated, and
`capfs fsck` found nothing. For 96 images and the smaller files, the last daemons of 62 mounts had staged 5.7 GB, fetched 12.6 GB from peers, reused 20 GB of pieces and discarded 4,784 late fills.

The median call took 4 ms and the p99 11 s. 149 calls took over 30 s, nearly all on files that every worker writes. The longest was a read of 87 s.

On one machine, an independent recorder, written and run by a model, checked 1,476,566 operations of commit 478becc, which predates the fixes of KB294, KB295 and KB319 to KB325, and the watchdog's separate threads for large files.
Its 14 runs had 49 minutes of load. Two had no faults, and the others had kills, pauses, partitions, and empty and old disks. It found no old bytes, zeros, lost saved data, second lock holder or hang.
It reported 7 `SIGBUS` (KB23), 3 `EBUSY` (KB33) and 155 refused io_uring writes at the offset -1. Its checker accepts errors after a client's fault, 66,168 in all, so it misses needless evictions.
It does not check security, formats, time limits or most operator's commands.

The larger run did not exercise these promises, which rest on the tests and the [simulation](../docs/testing.md):

- Flushes of gigabytes, hundreds of readers of one flush, and mounted images.
- A partition during an image's flush: the partitions lost only buffers of under 1 MB.
- Damaged bytes, full servers, clock drift, and an outage of the metadata servers alone or for longer than a lease.
- `syncfs`, unmounting, `umount -f`, directory times, working directories, and the durability of a renamed directory.
- AIO, io_uring, `copy_file_range`, punched holes, locks, permissions, subtree certificates, extended attributes and appends by several clients.

The checker accepts any error, so it does not check the promises that a call succeeds, such as a read of a removed file, or the marker of lost creates.
