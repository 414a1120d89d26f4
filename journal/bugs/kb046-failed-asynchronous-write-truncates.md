# KB46: a failed AIO or io_uring write truncates other clients' appends

**Found by:** Two independent tests, run by models.

**Symptom:** After a kill, a pause or `EFAULT`, the file was cut back to the failing mount's old size.

**Cause:** The kernel then truncates to its cached size. The daemon ignored that only after a WRITE that it had failed itself (`failed_writer_id`).

**Fix:** That guess is gone. A SETATTR with only a size and a handle is executed if the caller is in `notify_change` or `ftruncate`, or the size cannot be the kernel's. Otherwise it gets an error, which the kernel ignores for its own truncation.
A hidden caller's truncation to the file's current size succeeds without an effect.

**Cost:** One stack read for each `ftruncate`. A hidden caller's can fail once with `EBUSY`, and does not set the modification time if it keeps the size.

**Tests:** `failed_async_write_truncates_file.py`, `killed_aio_appender_truncates_log.py`, `hidden_failed_aio_write_truncates_file.py`.

**Wrong guess:** two reports proposed to test `FATTR_MTIME`. A design review found the fields of both requests identical.
