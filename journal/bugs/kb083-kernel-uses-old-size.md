# KB83: `FIONREAD` and locks from `SEEK_END` use an old size

**Found by:** Two independent tests, run by models.

**Symptom:** A follower that polled with `std::ifstream::readsome` never saw another mount's append.

**Cause:** `do_vfs_ioctl` answers `FIONREAD` for a regular file from `i_size`, without a request. The daemon updated that size only for a request.

**Fix:** While a file is open for reading and its read gate is closed, the daemon fetches the attributes every 5 s, and updates the kernel's size. That forces no writer to flush.

**Cost:** One request to the shard every 5 s for each such file on each mount, until it has the capability again.

**Tests:** `idle_reader_follows_size.py`.

**Still open:** the time until that update, a file with a hidden reader, a descriptor that is only writable, and a truncation while the mount gets no capability; `fionread_reports_old_size.py` and `kernel_uses_old_size.py` show the first. The result of `fionread_reports_old_size.py` now depends on timing.
An exact size would need each write to wait for every mount that has the file open.
