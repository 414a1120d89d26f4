# KB713: after a crash, `write` and `close` succeed on an unreadable mapped file

**Fixed, apart from the first page fault.** Found by an independent test, run by a model; 0.5.0 has it too. A job created or extended a file, and only loaded from a shared mapping of it. After a restart the file gave `EIO`, and only `fsync` and `syncfs` told the job.

**Cause.** `Client::has_unsaved_writes` left a mapped file to the watchdog. That fails descriptors only for dirty pages, and keeps a file complete only if it is marked as synced, which an unsynced change prevents.

**Fix.** A file is recorded as unsaved whenever it has an intent without that mark. The daemon checks that after each page read for a writable mapping, and after each call that removes the mark.
`ftruncate` and `fallocate` of a synced mapped file had the same fault, and by the code so did `copy_file_range` and a buffered change of attributes.

**Cost.** After a crash, the writable descriptors of such a file and the next `syncfs` fail. No further file becomes incomplete. The daemon polls each such file every 100 ms until its `fsync`.

**What remains.** The record follows the page read, so a crash during a file's first one leaves an intent without it. A record before the read would fail the descriptors of synced files that stay complete.
Closing that needs a call from the client at the moment that it sends the intent.

**Test.** `restart_hides_loss_of_mapped_file.py` fails without the fix, also with `CASE=existing`, `CASE=truncate` and `CASE=fallocate`. `CASE=synced` checks that a synced file still gives no error.
