# KB396: flush seals the write-once files of another mount

**Found by** an independent test, run by a model.

**Symptom.** `capfs flush` waits while the creator has such a file open, and the creator's later append gets `EPERM`.

**Cause.** The command opens each file for reading, to send its `ioctl`.

**Fix.** The command first sends an `ioctl` with the file's name to its directory. For an unsealed file of another session, the client sends `GetAttributes` with `revokes_writer`, which
revokes like a `chmod` and changes nothing. Every other file is opened as before, and so is one in a directory that the caller cannot read.
Skipping such files would have been simpler, but the command promises to commit every client's writes.

**Test.** `flush_seals_file_of_other_mount.py` and `WriteOnceTest.FlushByOtherSessionCommitsWithoutSeal`.
