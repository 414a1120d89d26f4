# KB120: compactions, and mapped writes on full servers, ignored the memory limits

Found by an independent test of the client's data path, run by a model. Scattered small writes to 100 files took 1 to 1.6 GB, and a
mapping of 1,200 MiB on full servers took 1,274 MiB. The options allow 768 MiB.

**Cause.** Each flush compacted 16 segments at once, whatever the number of flushes. The write-back of a page cannot wait for space,
and page faults kept admitting new pages.

**Fix.** A mount runs one compaction for each 8 MiB of dirty memory. A page fault that admits stores fails while the servers are full
and the dirty memory is above its limit. The client then also gives up the write bits, so that
stores to cached pages fault too. The peaks are now 550 and 375 MiB.

**Cost.** That fault gives `SIGBUS`, as on a full local disk, also for a load from a file that is open for writing. Compactions that wait
for servers that are down can delay those of other files.

**Rejected.** A fault that waits for space holds its page lock, which blocks the truncation that would free the space.

**Failed attempts.** With the check at the fault alone, a job that had read its mapping first still took 1,112 MiB. After the release of
the bits was added, some faults waited for them instead of failing, so the check now precedes that wait. A truncation of that file waited
for them too, as an independent test, run by a model, found: `truncation_of_mapped_file_hangs_on_full_servers.py`.

**Tests.** `compaction_ignores_memory_limits.py`, whose limit went from 1,024 to 768 MiB,
`mapped_writes_ignore_memory_limits_on_full_servers.py` and `stores_to_cached_pages_ignore_memory_limits.py`.
