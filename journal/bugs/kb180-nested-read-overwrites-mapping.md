# KB180: a read from an EROFS image stores the image's bytes in the caller's mapping

**Found by:** An independent test of the mount's fixes, run by a model. No release has this bug.

**Symptom:** A `read` from a file in an image on capfs into a shared mapping returned wrong bytes, and changed bytes past its result.

**Cause:** Without a loop device, EROFS reads its image from the caller's `read`, into its own pages. [The fix of KB45](kb045-read-into-mapping.md) took that call's buffer and offset for the request's.

**Fix:** The daemon stores only if the call's descriptor has the request's inode number, and the caller's stack shows no other file system filling its page cache. Inode numbers alone can collide.

**Cost:** Two more reads of `/proc` for a read into a mapping.

**Tests:** `compressed_image_read_returns_wrong_bytes.py`, `image_read_stores_beyond_its_result.py`.

The read gate's inspection makes the same assumption about a call's offset. That matters only for an image that has lost its end, and was not tested.
