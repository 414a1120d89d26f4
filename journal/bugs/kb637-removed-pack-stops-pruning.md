# KB637: the removal of a damaged pack stops the pruning

**Narrowed. Found by** an independent test, run by a model.

**Symptom.** After the documented removal of a damaged pack, `backup create --keep N` saved its backup, pruned nothing and exited with 1, up to N - 1 times.

**Cause.** The pack also had pages of a kept backup's catalog. Without them, the pruning cannot tell which chunks that backup needs.

| Option | Result |
|---|---|
| Treat a missing page as referencing nothing | Frees the space at once. But if the pack was only moved aside, its backup loses its chunks. Not taken |
| Let `verify` rewrite a pack without its damaged blobs | It would keep the pages, but makes a reader a writer that needs the lock. Not built |
| Remove the expired manifests, keep all packs, and name the backup | Chosen. The damaged backup does not count, so N intact catalogs stay |

An independent test then found two faults in the first version:

| Bug | Fault | Fix |
|---|---|---|
| KB840 | Only a missing page of segments was noticed, so a backup without its inodes counted, and an intact one was pruned. 0.5.0 does that too | A backup counts only if the indexes have all its pages and chunks |
| KB841, a regression | The command exited with 0 although its own backup shared a damaged page | Only an absent page or a damaged manifest of an older backup is accepted |

**What remains.** The target's space returns only once the damaged backup has expired or was removed. An unreadable backup of another incarnation never expires, so it still fails the command.

**Tests.** `removal_of_damaged_pack_stops_pruning.py`, `pruning_counts_backup_without_inode_pages.py`, `backup_with_damaged_catalog_reports_success.py`, `DataBackupTest.BackupWithoutItsCatalogIsNotCountedAndKeepsItsChunks`.
