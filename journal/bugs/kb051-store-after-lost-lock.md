# KB51: a mapping that has lost its lock overwrites the new holder's data

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** After an eviction, a store succeeded if another process had cached the page.

**Cause:** Only the page READ checked its handle, and a store to a cached page sends no request.

**Fix:** While an `O_RDWR` descriptor of a file has lost a lock, no page of it is read. Failing the write-backs instead would lose other processes' stores.

**Cost:** Mappings and `sendfile` of that file fail for every process of the mount until the descriptor and its mappings are gone.

**Tests:** `lost_lock_store_overwrites_data.py`.
