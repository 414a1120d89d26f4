# KB21: a directory's rename does not fail for some lost writes below it

**Found by:** The project's own notes, from reading the code.

**Symptom:** The rename succeeded beyond 65,536 lost inodes, and after a restart of the daemon. A third case appeared while reading: on a subtree mount it succeeded 2 s after the loss.

**Cause:** The daemon's memory is the only record of whose writes were lost, and it dropped the oldest IDs. Under a subtree, the shard reports a file without a pin or a link hint as stale, which the client took for a removal.

**Fix:** The set has no limit, and keeps the link hints of its files.

**Cost:** About 50 bytes for each lost file, until a rename or `syncfs` finds it removed or recovered.

**Tests:** `SubtreeTest.DirectoryWithLostWriteIsNotRenamed*`. The case above 65,536 inodes has no test.

**Losses of an earlier daemon** needed a record outside the daemon. Each session now names its mount, and the shard indexes an incomplete inode under the mounts that lost writes to it,
until it is complete or removed. A restarted daemon ends its predecessor's sessions, and each `syncfs` or directory rename asks those shards for the list until it is empty.
A journal in the cache directory was rejected, because each first write would wait for that disk.

The first such call after a restart waits for every shard that the earlier daemons used. `mv out out.old` fails on the worker whose daemon lost writes in `out`, as it does after an eviction.
A reboot or another cache directory makes a new mount, as does a cache directory in which the file `sessions` could not be written.
Tests: `DirectoryRenameTest.LossOfEarlierProcess*`, `rename_publishes_loss_of_earlier_daemon.py`.
