# KB843: a takeover by a program on an overlay of the mount hangs it

**Found by** an independent test, run by a model. The old daemon exited, and the new one never served.

**Cause.** [KB633's check](kb633-takeover-environment.md) compared only the device of each mapped file, which is the overlay's. The new daemon's page faults waited for itself.

**Fix.** The check follows the layers of an overlayfs and the backing file of a loop device or EROFS, to any depth. It also covers the standard error, `--pid-file` and the cache directory.

**Cost.** A program in a local layer is refused too if another layer of its overlay is on the mount.

**Remains.** Device-mapper, and layers whose recorded path is relative or belongs to another mount namespace.

**Test.** `takeover_by_program_on_stacked_mount_hangs.py`. A loop-mounted ext4 image was checked by hand, and EROFS not at all.
