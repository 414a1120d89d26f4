# KB573: a rebuilt cluster pruned the only copy of the lost one

**Found by** an independent test, run by a model. The scheduled `backup create --keep 1` ran during an interrupted restore, and removed the backup that was being restored.

**Cause.** The guard against a second cluster compared only `cluster_id`, which a rebuilt cluster keeps.

**Fix.** A manifest of format 4 has the root shard's incarnation, and `--keep` counts and removes only backups with the cluster's own. A restore of the metadata also starts a new one, because the earlier backups can have newer files.
A restore takes the newest backup, so the first backup of a new incarnation is refused while the root is empty or has a `.capfs-restore-` directory.

| Option | Result |
|---|---|
| Refuse every backup of a new incarnation | Simpler, but a recovered cluster would have no backups until its target is changed, and would then copy everything. Not built |
| Keep all manifests of format 3, which have no incarnation | `--keep` would never free them after an upgrade. Not built |
| For those, compare the root's access time | Chosen. It is the time of the creation, and only a finished restore copies it. After a `touch` of the root they are kept, and the command says so |

**Cost.** Backups of earlier incarnations stay until the operator removes their manifests. A pruning reads every manifest.

**Tests.** `backup_of_new_cluster_prunes_only_copy.py`, `DataBackupTest.PruningKeepsTheBackupsOfAnotherIncarnation` and `ManifestOfFormat3IsPrunedOnlyByItsOwnFileSystem`.
