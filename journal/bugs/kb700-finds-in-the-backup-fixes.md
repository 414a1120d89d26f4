# KB700, KB701, KB704, KB706: faults in the fixes of backups

**Found by** an independent test of those fixes, run by a model. KB704 was a gap, and the others were regressions.

| ID | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| KB700 | A write-once file that 0.5.0 had left `OPEN` read whole, but was incomplete in each backup | The export marked every `OPEN` file | Only if its creator has a session in the view | `DataBackupTest.OpenWriteOnceFileWithoutACreatorIsComplete` |
| KB701 | An interrupted restore could not continue if the backup had a file with a lost end | The comparison took the failing byte that a client adds to such a file for a change | It permits that byte. It also keeps the marker until the destination is free | `repeated_restore_fails_with_incomplete_file.py` |
| KB704 | After a restore of the metadata, `--keep` pruned newer backups of format 3 | That restore keeps the root's access time | A manifest has the time of the last such restore, and an earlier one of format 3 is foreign | `ManifestOfFormat3OutlastsARestoreOfTheMetadata` |
| KB706 | A backup of format 3 without its catalog stopped all pruning | It counted as foreign, and a kept backup must be readable | Without its root it is unusable, and ages out | `ManifestOfFormat3WithoutItsCatalogIsPruned` |

The finder's scripts of KB700, KB704 and KB706 need the program of 0.5.0, so the tests build its state instead. Those scripts were also run against the fix.

**Remainder.** A finished whole restore copies the root's access time, so the rebuilt cluster prunes all backups of format 3 as 0.5.0 did, also those newer than the restored one.
Change times would tell the two apart, but not on a cluster whose files have all changed.
