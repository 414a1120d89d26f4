# KB594: a loop device keeps working after another mount's truncation on full servers

**Found by** an independent test, run by a model.

**Symptom.** A loop device filled the data servers, and another mount truncated its image to 0. The device then read zeros where it had synced data, and its writes extended the image.

**Cause.** A writer that waits for space executes another client's truncation in its own commit. The client counted a version as foreign only if it arrived without `kWrite`.

**Fix.** `InodeTable::observe_version()` is now the one place that counts versions and tells the mount, for reports, for this truncation and [after a restart](kb631-image-versions-across-restarts.md). No other option was tried, and it costs nothing.

**Tests.** `served_truncation_keeps_image_attached.py` and `FullServersTest.TruncationByOtherClientFailsAPinnedHandle`.
