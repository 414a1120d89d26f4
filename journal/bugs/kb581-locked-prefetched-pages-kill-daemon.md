# KB581: a job's `mlock` of prefetched pages gets the daemon killed

**Found by** an independent test, run by a model.

**Symptom.** The daemon had a memory limit of 1,280 MiB. A job in another cgroup locked a file of 1,536 MiB, which left about 1,170 MiB of unevictable pages in the daemon's cgroup. The out-of-memory killer then ended the daemon, with another job's buffered writes.

**Cause.** The kernel charges a page to the thread that allocates it, which is the daemon's for a [prefetch](../page-prefetch.md). Such a page is reclaimable only until a job locks it.

**Fix.** The daemon prefetches no pages while its cgroup or an ancestor has a memory limit, in either version of cgroups. It reads the limits at each open of a large file.

| Option | Outcome |
|---|---|
| Prefetch only for a caller that is in `read` | Not built: `cat` followed by `mlock` locks the same pages |
| Prefetch if the limit exceeds the options plus the page limit | Not built: the pages of sealed files have no limit |

**Cost.** Under a memory limit, a large sequential read has the speed of `--no-page-prefetch`.

**What remains.** A limit that is set later does not uncharge the earlier pages, and a version 2 limit above the root of the daemon's cgroup namespace is not visible. The version 2 files were not tested, because the test machine has the memory controller in version 1.

**Test.** `locked_prefetched_pages_kill_daemon.py`.
