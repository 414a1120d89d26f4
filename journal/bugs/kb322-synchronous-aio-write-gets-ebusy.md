# KB322: An `O_SYNC` AIO write got `EBUSY` after a remote size change

**Found by:** an independent test of the fix of KB310, run by a model. No release had this bug.

**How it showed:** An AIO write at the end of a file failed when another mount changed the size during a slow upload.

**Cause:** The fix of KB310 uploaded such a write before it took effect. The daemon cannot see whether an asynchronous write has `RWF_APPEND`, so it refuses one
whose offset is no longer the end of the file (KB33). That interval now included the upload.

**Fix:** Only a write through an `O_APPEND` descriptor is uploaded first.

**Cost:** KB310 stays open for `RWF_APPEND` on a descriptor without `O_APPEND`.

**Rejected:** Inspecting the caller's flags before each synchronous write at the end of the file. The inspection waits until the caller sleeps, which an AIO submitter need not do.

**Remains:** From the code, the `EBUSY` of KB33 for a traced or hidden caller's `O_SYNC` append still covers the duration of the upload.

**Test:** `synchronous_aio_write_during_remote_extension.py`.
