# Spooled writes through FUSE passthrough

All figures are from a 32-core virtual machine at load averages of 25 to 250, with state on tmpfs. Compare only within a table.

## Problem and roofline

`tar -c`, `mkfs.ext4 -d` and `mkfs.erofs` took 6.6, 6.4 and 7.6 times their local time, in 28,000, 109,000 and 97,000 requests. `tar -c` of 285 MB on a FUSE daemon that does nothing else, in seconds:

| Local tmpfs | `direct_io` | The same, on the caller's core with `SCHED_IDLE` | Passthrough |
|---|---|---|---|
| 0.65; 0.71; 0.45 | 1.00; 1.01; 0.82 | 1.19; 1.44; 4.74 | 0.55; 0.70; 0.53 |

Only passthrough removes the round trip. It cannot be revoked, so it needs a file that no other mount reads before its close: a write-once file.

## Results

`real_tools_handoff.py --write-once`, as the time of the tool and the flush over the local time. The target is 1.7. The first two rows alternated, at load averages near 200.

| | `tar -c` | `mkfs.ext4 -d` | `mkfs.erofs` |
|---|---|---|---|
| Ordinary path | 4.4; 6.7 | 7.2; 3.3 | 7.8; 6.8 |
| Spooled, with one hash for each segment | 1.9; 2.5 | 2.3; 1.5 | 3.4; 2.2 |
| Spooled, with one for each 16 KiB; one run | 1.7 | 1.6 | 1.8 |
| Its requests; the daemon's CPU-s/GB, against those of the first row | 7; 4.4 against 6.6 | 46; 3.8 against 8.9 | 46; 6.3 against 16.6 |

`mkfs.erofs` finally writes metadata into most segments. With one hash for each segment, it uploaded the image nearly twice: the data servers needed 6.5 to 7.0 CPU-s/GB instead of 4.0.
What remains is the upload that lags behind the tool: 0.12 to 0.22 s. With the pattern `*`, the artifacts of `dd`, `cp`, `zstd`, `mksquashfs`, `ld.bfd` and `ld.lld` verified too.

The cost for small files: `tar -x` of 763 headers, with `syncfs`, took 4.5 s when spooled, and 2.2 s in an ordinary directory (one run).

## Decisions

**Off by default, and by program.** The plan was to spool every new write-once file. Three findings changed it:

1. `FUSE_PASSTHROUGH` in the reply to `FUSE_INIT` makes the mount a stacked file system. A file-backed EROFS mount on it then fails with `ENOTBLK`, and `mount` falls back to a loop device. That affects every directory of the mount.
2. `msync`, `RWF_SYNC` and `RWF_DSYNC` run on the backing file, and succeed without a request. So the operator names programs that do not depend on them.
3. After an `fsync`, the next write sends no request, so the whole file must stay in the intent. A client that dies then leaves an incomplete file, whose synced bytes need `capfs recover`.

Rejected for the third: withdrawing the intent at `fsync`, and restoring it in the GETXATTR that the first write after an installation of attributes sends. The kernel ignores an error of that request. With a dead daemon
the write would succeed, and other mounts would read the synced version without an error, against I9. An immutable spool file would fail such a write on ext4, but tmpfs does not check that flag for an open descriptor (from the kernel's source).

**An attribute instead of an intent.** A `chmod` or `rename` on another mount revokes `kWrite`, which clears the intent, while the program continues to write. So `has_untracked_writes` is in the inode.
The end of a session reads each inode that it has pinned, and charges no further work for that, so that old logs replay in the same steps.

**A lease finds the last writer.** Wrong guess: that RELEASE follows the last `munmap`, as on the ordinary path. A passthrough mapping holds the backing file, not the FUSE descriptor. `F_SETLEASE` with `F_RDLCK` on the daemon's read-only descriptor
fails exactly while a writable backing file exists.

**The fence** is that GETXATTR. For a lost file the daemon claims that `security.capability` exists, and fails its removal with `EIO`, which fails the write. It is a courtesy: the file is already incomplete, and `fsync` and `close` fail without it.

**The copy uses `Client::write`,** so compression, pieces, subscriptions, the limit on dirty memory and the handling of full servers are those of the ordinary path. It costs one more copy of each byte, and XXH3 of each byte in each full pass.
A new hole is punched only where the spool file has one: punching the whole segment first would have been committed at once, and so lost synced bytes in a crash.

Found by the tests: a revoke left the writer without `kBuffer`, so other mounts saw an old size until the next full segment; and an unprivileged write kept the set-user-ID bit, which the ordinary path clears in the WRITE.

Known limit: a modification time that another mount sets before the final pass is replaced by that of the spool file.

## The ordinary path misses its target of 3.5

Profile of the daemon under `mkfs.erofs`, at about 60 µs per request, as shares of all its samples:

| Part | Share |
|---|--:|
| The reply's `writev`, of which 12 are the wake-up of the caller on another virtual CPU | 15% |
| Polling with `sched_yield` | 14% |
| `read` of the device, including the empty polls and the copy | 13% |
| The whole handler; in it, `FileWriter::write` and the copy of the data | 11%; 3% and 1.5% |

Each write is one request: there is no GETXATTR, no inspection of the caller and no change of thread. So removing the whole handler would gain about a tenth. The rest is two wake-ups per call.
Without polling, `tar -c` took 1.6 to 2.1 s against 1.8 to 2.4 s, which is within the noise. Sharing the caller's core was slower and erratic under load, as the first table shows. Nothing was changed.

## KB450: a link emptied a later copy

An independent test, run by a model, found that `copy_file_range` copied no byte after `link` of a spooled file. The reply to LINK always installs its size, and carried the node's recorded size of 0.
It now has the spool file's size. The test is `link_empties_copy_of_spooled_file.py`.

## KB451: another mount's rename saved nothing

The same test found that another mount could rename a spooled file over a saved one. The revoke commits only the write buffer, so the writer's death then lost both versions.
The shard now refuses that rename with `EAGAIN`, unless the client says that it has saved the file. Waiting was rejected, because the caller holds its directories' locks and the writer's descriptor can stay open.
The test is `remote_rename_does_not_save_spooled_file.py`.
