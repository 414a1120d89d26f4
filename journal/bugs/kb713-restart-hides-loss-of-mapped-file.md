# KB713: after a crash, `write` and `close` succeed on an unreadable mapped file

**Open.** Found by an independent test, run by a model; 0.5.0 has it too. A job created or extended a file, and only loaded from a shared mapping of it. After a restart the file gives `EIO`, and only `fsync` and `syncfs` tell the job.

**Cause.** `Client::has_unsaved_writes` leaves a mapped file to the watchdog. That fails descriptors only for dirty pages, and keeps a file complete only if it is marked as synced, which an unsynced change prevents.

**Fix left to try.** Record the file as unsaved whenever it has a mapped intent without that mark. No attempt was made.

**Test.** `restart_hides_loss_of_mapped_file.py`, an expected failure.
