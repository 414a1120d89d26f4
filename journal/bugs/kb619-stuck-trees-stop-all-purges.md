# KB619: 32 stuck trees stop every purge of their shard

Two independent tests, run by a model, stopped a shard's purges: with 40 expired trees in which jobs kept creating files, and with 32 that had a directory on a stopped shard.
A tree kept its slot during the delay before a retry and during calls without a limit, and files needed a free directory slot too.

Files and directories now have separate limits. A walk gives up after 4 s without an answer, and further calls to that shard fail at once for 4 s. A failed entry frees its slot, and waits for 1 to 16 s.
A file on an unavailable shard starts no transaction. More slots would only have moved the limit.

The cost: after a long election, the walk of a tree starts again. A transaction whose shard fails just then still keeps its slot.
`tests/reproductions/busy_removed_trees_stop_all_purges.py` and `unavailable_shard_stops_purge.py` show it.
