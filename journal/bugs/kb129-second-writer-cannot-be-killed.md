# KB129: a killed job waits behind another job's write

**Found by:** Two independent tests, run by models.

**Symptom:** During a metadata outage, a killed appender did not exit while another process of the mount waited in a write to the same file.

**Cause:** `fuse_direct_write_iter` takes the inode lock with `inode_lock`, which no signal interrupts, before it sends a request. So the daemon learns neither of the second write nor of the signal. This was read in a copy of `fs/fuse/file.c` that is older than Linux 7.3.

**Fix:** None. `FOPEN_PARALLEL_DIRECT_WRITES` leaves the lock exclusive for appends and extending writes, and the daemon relies on that lock to keep `i_size` constant. Failing the first write would trade the delay for an error in a job that nobody has killed.

**Tests:** `second_writer_cannot_be_killed.py`, an expected failure.
