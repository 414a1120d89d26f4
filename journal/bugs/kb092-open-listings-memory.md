# KB92: open directory listings are outside the memory limits

**Found by:** An independent test of access control, run by a model.

**Symptom:** 300 descriptors of a directory with 20,000 entries took the daemon above 1,200 MiB.

**Cause:** Each handle kept all the entries that it had listed, so that its offsets stay valid.

**Fix:** While all listings together exceed 256 MiB, a READDIR drops its handle's entries that are over 1,024 before its offset.

**Cost:** A `seekdir` to a dropped entry fails the next `readdir` with `EIO`; `rewinddir` works. Listing that part again was rejected: after a change of the directory it would skip or repeat names.

**Tests:** `directory_listings_exceed_memory_limit.py`.

**Remains:** beyond the limit, each descriptor still keeps up to about 2,000 entries.
