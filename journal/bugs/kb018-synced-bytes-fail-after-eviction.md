# KB18: synced bytes of an incomplete file cannot be read

**Found by:** The project's own notes.

**Symptom:** After a lost append, AIO, io_uring, `exec` and loop devices failed at every offset.

**Cause:** Such a read returns 0 without a request if it starts past the kernel's size. The read gate's event has no offset, so it had to refuse them all.

**Fix:** For AIO, the daemon reads the offsets from the caller's requests, and admits the call if all are below the size.

**Cost:** None.

**Tests:** `aio_read_of_synced_bytes_fails.py`.

**Still open:** io_uring (`io_uring_read_of_synced_bytes_fails.py`), whose entry may be gone, and `exec` and loop devices, whose offsets are only in the kernel. A wrong guess would report an end of file where data was lost.
The failing range also stays wider than the lost write: the shard knows only the intent that preceded the writes, and an exact one needs a round trip for each write.
