# The memory allocator

## Problem

File data moves through 1 MiB buffers that one thread allocates and another frees. The first 4 GB handoff, with jemalloc's default
settings, left the writing client with a peak RSS of 995 MiB, although its budgets for dirty and cached data total 512 MiB. It still had
951 MiB after 15 idle seconds. The target is below 1 GiB.

## Measurements

`capfs bench handoff --size 2GB --rounds 1` on a new `dev` cluster, five settings in turn, three times. The machine had 32 cores and a
load average of 26 to 58 from other jobs. Handoff and CPU times varied more between runs than between settings, so they decide nothing.
Each cell is the range of the three runs.

| Setting | Writer's peak RSS, MiB | Reader's, MiB | Writer's page faults, thousands | Data server's page faults, thousands |
|---|---|---|---|---|
| glibc | 586-702 | 323-345 | 191-228 | 115-173 |
| jemalloc, default (128 arenas) | 620-738 | 339-352 | 263-268 | 17-20 |
| `narenas:1` | 394-477 | 300-305 | 105-132 | 15-38 |
| `narenas:4,background_thread:true` | 410-514 | 337-366 | 141-198 | 13 |
| `narenas:1,background_thread:true,dirty_decay_ms:2000` | 387-516 | 299-321 | 110-159 | 21-39 |

The guess that linking jemalloc is enough was wrong. It removes most of a data server's page faults, but by default the writer is no better
than with glibc. Fewer arenas help, presumably because each arena keeps free buffers that the other threads cannot reuse.

## Choice

`narenas:4,background_thread:true`, set in `src/main.cc`. It has most of the gain of one arena, and the shards of a metadata server do not
all share one arena's locks; that contention was not measured. Without the background thread, jemalloc returns memory only during later
allocations. A buffer pool of our own was not built: it would need its own bound and its own release policy.
