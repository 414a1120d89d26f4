# KB190: an AIO read is refused for another read's buffer

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md) and its successors, run by a model.

**Symptom:** `EOPNOTSUPP`, because the batch also read a local file into a mapping.

**Cause:** The daemon did not compare the requests' descriptors with the inode.

**Fix:** It does.

**Cost:** One read of `/proc` for each request of the batch.

**Tests:** `aio_read_of_other_file_refuses_read.py`.
