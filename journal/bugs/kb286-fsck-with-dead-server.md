# KB286: after a restore, one dead data server made fsck fail

**Found by** an independent test of the restore, run by a model.

**Symptom.** `fsck` ended with `cannot check copyset_id=...` after its timeout, and named no file.

**Cause.** A restored file may reference collected chunks. For a chunk that the other members lacked, `fsck` required an answer from the dead member. That
member is not replaced for an hour, because it may have the last copy.

**Fix.** A member that is down in the map is asked like a server outside the copyset, once. Its chunks are reported as `unavailable`, not as `missing`, with
the server's name. `fsck` still fails if every member of a copyset is down.

**Cost.** None.

**Test.** `BackupTest.CheckNamesTheFilesWhoseChunksOnlyADeadServerMayHave`.
