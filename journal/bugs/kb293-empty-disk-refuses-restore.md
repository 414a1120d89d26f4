# KB293: an empty data server stayed down after a repeated setup of a restore

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A data server started with an empty disk beside empty metadata servers. Those were emptied again before `backup restore`, and the data server stayed `down`.

**Cause.** Its disk had bound to the abandoned root shard, and ignored the restore of another file system.

**Fix.** A disk without chunks accepts any newer restore.

**Cost.** None.

**Test.** `repeated_restore_setup_excludes_empty_data_server.py`.
