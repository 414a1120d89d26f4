# KB127: a read of a replaced chunk waited for a dead data server

Found by an independent test of the data servers, run by a model. A mixed read blocked until the server returned, while new reads
succeeded.

**Cause.** Two members had collected the chunk, and the fetch retried the third without end.

**Fix.** After an unavailable copyset, a fetch fails with `kStaleFill` if it serves a mixed read or the file's data version has
changed. The caller then finds the current extents.

**Cost.** Such a read takes about 3 s. During an outage of a whole copyset, a mixed read falls back to a capability.

**Tests.** `read_of_replaced_chunk_waits_for_dead_server.py`, `MixedStateTest.ReadOfACollectedChunkDoesNotWaitForADeadServer`.
