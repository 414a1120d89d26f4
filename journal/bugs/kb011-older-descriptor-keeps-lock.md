# KB11, second part: closing an older read-only descriptor keeps the record locks

**Found by:** The project's own notes.

**Symptom:** A process's `fcntl` lock stayed after it had closed a descriptor that was older than the lock.

**Cause:** A read-only descriptor of a file without locks has `FOPEN_NOFLUSH`, and only FLUSH names the lock owner.

**Fix:** None. A FLUSH for every close fixed it, and was undone. Each `close` and `exec` of a process with any descriptor then waited for a paused daemon, or failed with `EIO`, which broke three fault tests. `fuse_flush` also waits for the inode lock.
RELEASE cannot replace it: it comes from the last holder of the descriptor, so it could end a lock that must stay.

**Cost:** The lock lasts until the process closes another descriptor or exits.

**Tests:** `older_descriptor_keeps_record_lock.py`, an expected failure.

**The first part, a lock on a directory,** has no fix in the daemon: the kernel's file operations for a FUSE directory have neither `flock` nor `lock`, so it locks locally and sends no request (`directory_lock_is_local.py`).
