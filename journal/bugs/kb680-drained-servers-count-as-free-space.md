# KB680: drained servers count as free space

An independent test, run by a model, drained three of six data servers and filled the others. `fsync` gave `ENOSPC` beside 60 MiB of trash, and `df` showed 47% available.
The sum of the space had every server that answered, although a draining one takes no new chunk.

`df`, the early purge and the free space in `status` now count only the servers in service. So `df` shrinks when a drain begins.
`tests/reproductions/drained_servers_count_as_free_space.py` shows it. It waits for 150 s and not 30, because a shortage must last a minute ([KB561](kb561-low-space-purges-whole-trash.md)).
