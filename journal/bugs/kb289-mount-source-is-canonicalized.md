# KB289: mount failed in a working directory with an entry named capfs

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** In `/mnt`, `mount /mnt/capfs` exited with 32: `the source is "/mnt/capfs", expected "capfs"`.

**Cause.** mount(8) canonicalizes a source that exists as a path.

**Fix.** The helper also accepts the canonical path of `./capfs`.

**Cost.** None.

**Test.** `mount_helper_depends_on_working_directory.py`.
