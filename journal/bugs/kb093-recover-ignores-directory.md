# KB93: recover removes a name that the user may not remove

**Found by:** An independent test of access control, run by a model.

**Symptom:** An ordinary user's `capfs recover` removed root's incomplete file of mode 0666 from a read-only and from a sticky directory.

**Cause:** The ioctl required only a writable descriptor, and the kernel takes no part in the removal.

**Fix:** The daemon checks the directory's mode and sticky bit for the caller. Without the right to remove the name, the file stays, with its saved content.

**Cost:** None.

**Tests:** `recover_ignores_directory_permissions.py`.
