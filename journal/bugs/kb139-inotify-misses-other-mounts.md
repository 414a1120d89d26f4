# KB139: inotify misses other mounts' changes

**Found by:** An independent test with ordinary programs, run by a model.

**Symptom:** A watch of a directory reported no event for a file that another mount had created.

**Cause:** The kernel tells no file system about a watch, and generates events only for its own system calls. The opcodes in `linux/fuse.h` have none for a watch, and its notifications none for a creation or a change. The symbols of Linux 7.3 have no FUSE function for fsnotify either.
libfuse's page "Fsnotify and FUSE" and a proposed kernel patch for virtiofs describe the same limit.

**Fix:** None. The daemon can neither refuse a watch nor send an event for a name.

**Tests:** `inotify_misses_other_mounts.py`, an expected failure.
