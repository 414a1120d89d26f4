# KB825: a restored staging directory blocks a rebuilt cluster's backups

**Found by** an independent test, run by a model. It was a regression of KB573's fix.

**Cause.** The last backup was taken during a restore, so it had `/.capfs-restore-ID`. After the whole restore, `create` took that name for an unfinished one.

**Fix.** A staging directory that the newest backup has does not count, and the error names the one that does. Omitting such directories from a restore would drop data that the backup has.

**Test.** `restored_staging_directory_blocks_backups.py`.
