# KB599: `quota set` limits another directory

**Found by** an independent test, run by a model.

**Symptom.** On a new `--subdirectory` mount, `quota set MOUNT_POINT` limited the whole file system. With `link/../x` it limited the `x` beside the link.

**Cause.** `find_mounted_path` took the kernel's cached inode number of the mount point once the mode had permission bits. A reply that the kernel discards sets the mode, but leaves the placeholder's number 1, which is the ID of the root. It also removed `..` lexically. `inspect` had both mistakes.

**Fix.** The placeholder is recognized by its number and its change time of 0. The kernel resolves the names before each `..`. The innermost of nested mounts counts, which was a third way to the wrong directory. Below the mount of a subdirectory, the quota's label is the local path, because `/` looked like the root.

Always asking the daemon was rejected, because `inspect` must work while a mount hangs.

**Cost.** A path with `..` after a name on the mount needs that mount's daemon.

**Test.** `quota_on_subdirectory_mount_limits_root.py`, `quota_set_resolves_parent_lexically.py`. Nested mounts have no test.
