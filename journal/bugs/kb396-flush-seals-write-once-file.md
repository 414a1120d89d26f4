# KB396: flush seals the write-once files of another mount (open)

**Found by** an independent test, run by a model.

**Symptom.** `capfs flush` waits while the creator has such a file open, and the creator's later append gets `EPERM`.

**Cause.** The command opens each file for reading, to send its `ioctl`.

**Not fixed.** None was attempted. It could send the `ioctl` to the directory, with the file's name.

**Test.** `flush_seals_file_of_other_mount.py`, an expected failure.
