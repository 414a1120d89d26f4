# KB49: a mount that saw a file grow refuses loop devices and asynchronous writes

**Found by:** Three independent tests, run by models.

**Symptom:** `mount -o loop` failed at each attempt, `dd` to a loop device lost 512 KiB, and AIO writes got `EBUSY` for ever.

**Cause:** A write at a size that the kernel has had may be an append. `recent_sizes` was the whole interval between such sizes, and only a successful write cleared it.

**Fix:** The daemon keeps the exact sizes. A write loads the size under the inode lock, so they are dropped whenever that lock's holder is known, and the daemon takes the lock after each change. A thread of the kernel never appends.

**Cost:** One `lseek` by the daemon after each remote size change of a file that is open for writing. One `EBUSY` at exactly the outdated end remains, because WRITE does not carry `RWF_APPEND`.

**Tests:** `polled_image_cannot_be_mounted.py`, `loop_device_loses_first_write.py`, `asynchronous_write_is_refused_for_ever.py`.
