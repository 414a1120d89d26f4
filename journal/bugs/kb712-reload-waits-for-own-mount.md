# KB712: a restart hung if its cluster file was on the mount

**Found by** an independent test of KB628's fix, run by a model. It was a regression. `cluster.toml` led to the mount through a later symbolic link or a bind mount, and the successor waited for its own reply.

**Cause.** The guard compared path prefixes once, at the mount's start.

**Fix.** At each restart, a child process reads both files first. If that takes over 2 s, the daemon keeps the old values. That covers every path, and any other blocked file system.

**Cost.** One fork for each restart, and 2 s with such a layout.

**Test.** `restart_reads_cluster_file_from_own_mount.py` and its variant.
