# KB618: the daemon's memory grows with the kernel's inodes

**Found by** an independent test, run by a model. `du` added 1.1 to 1.7 KB to the daemon for each file, although the script had lowered its memory options.

**Cause.** The script and the sizing guide both omitted `--max-kernel-inodes`, which bounds that memory and defaults to 500,000. With a limit of 1,000, `du` of 200,000 files added 3 MiB.

**Change.** No product code changed. The guide lists the option, and `daemon_memory_grows_with_kernel_inodes.py` sets it, with the same workload and the same limit of 135 MiB.

**Open.** The limit needs `FUSE_NOTIFY_PRUNE` of Linux 6.18. An older kernel drops an inode only by its name, which the daemon does not keep for files.
A restoration also starts one task for each open handle, of about 11 KB.
