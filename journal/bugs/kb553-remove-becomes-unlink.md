# KB553: a takeover or crash makes `capfs remove` permanent

Found by two independent tests, run by a model. With eight parallel commands, 63 files were deleted for good in 138 takeovers, and 4 in 16 crashes. Each command exited with 0.

The command announces the name by an `ioctl`, and then calls `unlinkat`, so that the kernel checks its permissions. The announcement was only in the daemon's memory.

| Option | Result |
|---|---|
| The drain waits while an announcement exists | Not built. It does not cover a crash, and a stopped command would prevent takeovers |
| Remove inside the `ioctl` | Not built. The daemon would have to repeat the kernel's permission checks, and to expire the dentry |
| Keep the announcements only in the `RestartState` | Chosen. The record is written before the reply, and ends with the directory handle. If the table is full, no daemon follows |

The record has no list of groups, so the removal reads the caller's groups again from `/proc`.

`takeover_makes_remove_skip_trash.py` stops one command between its two calls for a takeover, and one for a crash, and then runs four jobs through 20 replacements. Its race alone lost 1 of 1,427 files with 0.5.0.
