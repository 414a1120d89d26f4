# KB278: a data server that was removed and added again got no chunks

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `progress` reported no change, and the server was `up` with 0 chunks.

**Cause.** The map follows the topology every 500 ms, so it missed a removal that `server add` followed at once. The entry kept its boot ID. Rebalancing waits
only for a server that has never been up, and so finished before this one started.

**Fix.** `server add` of a removed data server waits until the map has the removal. A late heartbeat reply no longer brings a removed server up.

**Cost.** That command takes up to 500 ms longer.

**Test.** `RemovedServerTest.DataServerThatIsAddedAgainAtOnceGetsChunks`.
