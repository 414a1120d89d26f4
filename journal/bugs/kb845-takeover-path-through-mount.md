# KB845: a takeover with a path through the mount hangs it

**Found by** an independent test, run by a model. After `cd MOUNT`, a takeover with `--cache-directory ../cache` ended the old daemon, and the new one never served.

**Cause.** [KB633's fix](kb633-takeover-environment.md) made the path `MOUNT/../cache`, for whose lookup the new daemon waited for itself. A symbolic link on the mount has the same effect.

**Fix.** The cache directory, the mount point and the directory of `--pid-file` are resolved while the old daemon serves. A cache directory or `--pid-file` that is then still below the mount is refused.
The other paths lose only their leading `..`: a restart must follow the current symbolic links to `cluster.toml` and the credentials, and reads those with a timeout.

**Test.** `takeover_with_path_through_mount_hangs.py`, also with `CASE=symlink`.
