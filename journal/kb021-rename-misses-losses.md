# KB21: a directory's rename does not fail for some lost writes below it

**Found by:** The project's own notes, from reading the code.

**Symptom:** The rename succeeded beyond 65,536 lost inodes, and after a restart of the daemon. A third case appeared while reading: on a subtree mount it succeeded 2 s after the loss.

**Cause:** The daemon's memory is the only record of whose writes were lost, and it dropped the oldest IDs. Under a subtree, the shard reports a file without a pin or a link hint as stale, which the client took for a removal.

**Fix:** The set has no limit, and keeps the link hints of its files.

**Cost:** About 50 bytes for each lost file, until a rename or `syncfs` finds it removed or recovered.

**Tests:** `SubtreeTest.DirectoryWithLostWriteIsNotRenamed*`. The case above 65,536 inodes has no test.

**Still open:** losses of an earlier daemon; `rename_publishes_loss_of_earlier_daemon.py` shows it. The files below the new name fail their reads, so nothing is silent.
No fix was built. The shard would have to keep the lost inode IDs of each ended session for the next daemon, and `mv out out.old` would then fail on a worker whose daemon has crashed.
