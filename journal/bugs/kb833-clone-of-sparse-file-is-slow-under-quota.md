# KB833: a sparse clone takes one call for each MiB of holes

**Found by** an independent test, run by a model. The fix of [KB603](kb603-copy-and-exchange-exceed-quota.md) caused it.

**Symptom.** The clone of a file of 64 GiB with 3 MiB of data did not end within 20 s under a quota of 4 MiB.

**Cause.** Once the source stored more than the remaining allowance, each call was shortened to the allowance, also within a hole.

**Fix.** A shortened copy also takes the whole segments of the hole at its start.

**Cost.** A shortened copy seeks in the source.

**Test.** `clone_of_sparse_file_is_slow_under_quota.py`, which counts the calls. The report's script had measured the time.
