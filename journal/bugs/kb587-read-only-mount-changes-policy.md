# KB587: `policy set`, restores and purges work through read-only mounts

**Found by** an independent test, run by a model.

**Symptom.** `capfs policy set --no-trash --write-once` succeeded through a read-only bind mount and a `--read-only` mount. A program that sent the trash's `ioctl` itself restored and purged there.

**Cause.** The kernel checks no mount flag for an `ioctl`, and does not tell the daemon through which mount it came.

**Fix.** A command that changes a directory needs a single-use token, which its user has first sent in a `setxattr` of that directory. The kernel refuses that call on a read-only mount, and checks nothing else for a `system.` name.
A new daemon knows no tokens, so it refuses, and the command sends another.

| Option | Result |
|---|---|
| Refuse in a `--read-only` daemon | It misses bind mounts, which containers use. Not built |
| Read the descriptor's mount from `/proc` | Another thread can replace the descriptor, and hidden callers have no `/proc`. Not built |
| Execute the command in the `setxattr` | That call holds the directory's lock, which the invalidation after a restore needs, and it returns no result. Not built |
| Recognize the thread instead of a token | All hidden callers have the thread ID 0. Not built |

The other commands were compared with their system calls:

| Command | Result |
|---|---|
| Recovery | Already needs a writable descriptor |
| The announcement of `capfs remove` | Changes nothing; the kernel checks the `unlink` that follows |
| Flush, data version, policy, quotas, metrics, listing the trash | Like `fsync`, `fstat` or `readdir` on the open descriptor |
| Flush of an unsealed file, by name | Had no check. It now needs search permission and a readable file |
| Placement hint | Had no check. It now needs the permissions of the `mkdir` that it is for. It stores nothing, and needs no token |
| Subscription | User 0 was exempt without its capabilities, and a name needed no search permission. Both are fixed |
| Verifying and clearing the cache | Need the daemon's user or user 0, who own the cache directory |

**Cost.** One more call for each command. The `policy set`, `trash restore` and `trash purge` of an older program fail on a new mount.

**Tests.** `read_only_mount_changes_policy.py`, `read_only_mount_changes_trash.py`.
