# KB213: one metadata server from before a restore kept the others from confirming their topology

**Found by** an independent test of the servers, run by a model. The fix of KB161 had made its effect worse.

**Symptom.** After a change of the root leader, new mounts hung and restarted data servers stayed `recovering`. The healthy servers logged that the file system had been restored.

**Cause.** A root follower answers a poll if it has a higher topology version. Versions start again at a restore, so the old server always did, and each supervisor kept asking it first.

**Fix.** The poll names its incarnation, and a follower with another one answers `kNotLeader`.

**Cost.** None.

**Test.** `old_metadata_server_blocks_topology_changes.py`. The script of KB161 missed it, because its old topology had the lower version.
