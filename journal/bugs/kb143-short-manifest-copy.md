# KB143: a nearly full disk made a metadata server discard its intact replica

**Found by** an independent test of the core, run by a model.

**Symptom.** Three metadata servers restarted with 84 KiB free. Each moved its state aside as damaged, and the shard was gone.

**Cause.** The snapshot's MANIFEST was copied with `std::filesystem::copy_file`, which in Debian 12's libstdc++ reports success after a short
copy. RocksDB took the truncated file for an older version, missed its tables, and reported corruption. With those tables present, it would have served old records.

**Fix.** The copy uses checked reads and writes, so the replica fails with a full disk and tries again. There is no other `copy_file`.

**Cost.** Four more syncs when a store is opened.

**Test.** `full_disk_discards_metadata_replicas.py`. A unit test with `RLIMIT_FSIZE` in place of a full disk passed without the fix, and was dropped.
