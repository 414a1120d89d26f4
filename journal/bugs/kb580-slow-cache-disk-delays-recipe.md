# KB580: a slow cache disk delayed an upload from memory, and got its writer evicted

**Found by** an independent test, run by a model.

**Symptom.** The flush of a rebuilt file of 2 MiB took 10 s with a stalled cache disk, and 18 s with reads of 4.5 s. With reads of 4.9 s the writer was evicted.

**Cause.** A recipe is refined with the cached bytes of its sources. Each disk read had its own timeout of 10 s, and several ran in series. A read of a chunk that is cached as a recipe had the same fault.

**Fix.** All disk reads of one operation share a `CacheReadDeadline`: 1 s for the recipes of a chunk, and 10 s for a read. An operation also starts no disk read while another one has waited
longer than its own timeout. The recipe then rests on the piece hashes alone. A cached recipe is no longer dropped because its sources were late. All three cases take 1.0 to 1.1 s.

**Options.** A timeout around `build_recipe()` was rejected on paper. Each chunk would wait 1 s with its upload slot, which is 96 s for 3 GB, and the abandoned reads would queue without a limit.

**Cost.** While a read of the cache disk is over 1 s old, recipes have more literal bytes.

**Test.** `slow_cache_disk_delays_upload_of_rebuilt_file.py` and its two variants.
