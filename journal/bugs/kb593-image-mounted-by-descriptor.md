# KB593: an EROFS image that is mounted by its descriptor mixes versions

**Found by** an independent test, run by a model.

**Symptom.** A job read an image for a checksum, and passed that descriptor to `fsconfig`. After another mount's overwrite, one file of the image had the old bytes and the next had the new ones.

**Cause.** That mount sends neither an `OPEN` nor, with a cached superblock, a `READ`.

**Fix.** The scan of [KB375](kb375-missed-attachment-mixes-versions.md) finds it at the change. Without BPF, the change pins each readable handle of a file in which the daemon has seen an EROFS superblock, if the machine has any EROFS mount.
Keeping the first page of such files out of the cache was not built: it would have covered only this way of mounting.

**Cost.** Without BPF, plain descriptors of such an image can fail after another client has overwritten it. A replaced daemon has not seen the superblock, so it then still misses this mount.

**Test.** `image_mounted_by_descriptor_mixes_versions.py`, also with `DAEMON=no_bpf`.
