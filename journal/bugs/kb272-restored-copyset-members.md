# KB272: a restore gave copysets back to their earlier servers

**Found by** an independent test of the restore, run by a model.

**Symptom.** The backup predated a drain, repair or rebalancing. After the restore, unchanged files gave `EIO` and `status` counted lost chunks until the
chunks had moved back, which could fill the earlier servers. Drained servers were in service again.

**Cause.** The restore took the members from the backup's map, and `cluster.toml` has no server states.

**Fix.** `restore` asks each data server for its bytes by copyset and for its map. Servers with chunks of a copyset become its members, also for copysets
that the backup lacks. The newest map of the backup's incarnation only orders those servers and fills the remaining positions. A data server that is
draining in the maps of most data servers is drained again.

**Failed attempts.** Selecting by a sample of chunks alone preferred a drained server that had been down during the moves. Trusting any reported map accepted an
outdated one, or that of an earlier restore.

**Cost.** Two fields in the data server's ping. A data server that does not answer delays the restore by another 5 s.

**Limits.** A copyset none of whose servers answers gets the members of the newest map. If all data servers have restarted, that is the backup's: a drain is then
forgotten, and an earlier member that still has chunks of a copyset is a member again. The drain of a metadata server is always forgotten.

**Tests.** `MovedCopysetTest`, `restore_moves_chunks_to_drained_servers.py`.
