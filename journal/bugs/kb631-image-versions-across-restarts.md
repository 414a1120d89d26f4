# KB631, and the image of KB630: an unchanged image fails after a restart or takeover

**Found by** an independent test, run by a model.

**Symptom.** A descriptor from before a takeover gave `EIO` once it was attached (KB631). So did an attached image that its own mount had extended by `truncate` or `copy_file_range` before a crash (KB630).

**Cause.** Versions were counted in three places. A new daemon took the first report of a file for a change, and corrected that only for the handles that were already pinned.
Each handler that changed a version had to update the record for the next daemon, and three did not.

**Fix.** The client tells the mount of each new data version of an open file, and that alone updates the records, of every handle. A restored file starts with the recorded version, so the ordinary comparison of the first report decides.
Adding the missing calls to the three handlers was not done, because the next handler would miss it again.

**Cost.** Each commit updates the records of the file's handles, in shared memory.

**Tests.** `descriptor_from_before_takeover_fails_as_image.py`, `resized_image_fails_after_restart.py`, `restart_keeps_images.py` and `InheritanceTest.RestoredHandleIsOutdated…`.
