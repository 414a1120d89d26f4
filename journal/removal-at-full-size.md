# The removal of widely cached files at full size

**Question.** Does [KB766](bugs/kb766-mass-revocation-causes-endless-elections.md) occur with 3,000 clients and one shard on one 32-core machine, and does its fix end it? Eight cores cannot carry those clients.

`removal_of_widely_cached_files_causes_elections.py` has five replicas, 1,000 files and about 650,000 grants, which is one shard's part of the run that found the bug. Each row is one run.

| Commit | Case | Elections | Removal, s |
|---|---|--:|---|
| 1addd0f2 | As it is | 249 in 180 s | Never ends |
| The fix, just before 3f74afdf | As it is | 0 | 25 |
| The same | 220 files, each cached by almost all clients | 0 | 22 |
| The same | The leader is killed 4 s into the removal | 1 | 26 |
| The same | All clients are paused for 15 s during the load | 0 | 6 |
| f5cce8c1 | As it is | 0 | 21 |

No run had a wrong or failed call. After the pause, all 3,000 sessions expired as they must, and the longest call took 34 s.
A shard ends about 26,000 grants per second, so a cache of millions of grants takes minutes to remove. Sixteen shards on separate machines were not repeated.
