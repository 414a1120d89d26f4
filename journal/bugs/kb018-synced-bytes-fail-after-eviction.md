# KB18: synced bytes of an incomplete file cannot be read

**Found by:** The project's own notes.

**Symptom:** After a lost append, AIO, io_uring, `exec` and loop devices failed at every offset.

**Cause:** Such a read returns 0 without a request if it starts past the kernel's size. The read gate's event has no offset, so it had to refuse them all.

**Fix:** For AIO, the daemon reads the offsets from the caller's requests, and admits the call if all are below the size.

`execve` reads like `read`, so it passes the gate, and the client checks its `READ`. On Linux 7.3, loop devices already read the saved bytes.

For io_uring, the daemon raises the kernel's size to 2^60 before it admits the read, which then sends a `READ` at any offset. To all other calls, that looks like another client's truncation, so they lower the size when they need it.
A reader barrier precedes the lowering, so that the admitted read has loaded the raised size. The attributes of an incomplete file are no longer cached, because a cached `stat` would return it.

| Option | Outcome |
|---|---|
| Keep the size raised while the file is incomplete | Not built: `SEEK_END`, appends and page reads would each need a special case |
| Read the offset from the ring | The entry may be gone |
| Wait for the inode lock for at most the call timeout | A saved byte gave `EIO` in 2 of 3 runs of the race test, both on an overloaded machine. `SEEK_END` holds that lock during its barrier. With barriers delayed by 0.7 s, 39 of 40 waits exceeded the timeout, and without it none fails. The first guess, a concurrent lowering, was wrong |

**Cost:** An inode lock for each such read, and a reader barrier if another call then needs the size: about 0.4 s for each at a load average of 190.

**Tests:** `aio_read_of_synced_bytes_fails.py`, `io_uring_read_of_synced_bytes_fails.py`, `io_uring_read_of_lost_append_ends_early.py` and `program_and_image_with_lost_append_fail.py`.

**Still open:** io_uring while the file is open for writing, because an append would start at the raised size (`io_uring_read_beside_writer_fails.py`). Also hidden callers, splices and page-cached descriptors.
The failing range also stays wider than the lost write: the shard knows only the intent that preceded the writes, and an exact one needs a round trip for each write.
