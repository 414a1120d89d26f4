# KB537: a blocked writer sees an old link count (open)

**Found by** `capfs_simulate --seeds 3005031 --shards 3 --reconfigure` at fd5016d.

**Symptom.** The data servers were full, and a client could not flush a file with three links. Another client replaced one of those names. 1.4 s later, the writer's `stat` still returned three links from the kernel's cache.

**Cause**, from the trace and the code. The fix of KB335 lets a removal pass a writer that has suspended only `kName`. The writer learns the new count from its next query, but its kernel keeps the attributes. No byte is affected.

**Not fixed.** Invalidating the attributes after that query would only narrow it. Suspending all bits first is exact, but blocks the writer's own reads while the servers are full. Neither was built, and no test isolates it.

On real mounts with full servers, three removals of names on another mount, each followed by the writer's `fstat`, gave the right counts (one run).
