# KB538: a healthy client is evicted after a reconfiguration and two failovers (open)

**Found by** `capfs_simulate --shards 3 --reconfigure` at fd5016d, in seeds 3002866 and 3006592. 10,000 other seeds at 97ef87c had no such failure. It may be KB32.

**Symptom.** In both seeds, metadata servers had been added and drained. The client opened its session within 3 ms of an election, and a metadata server failed within 0.2 s.
The next leader was elected 0.6 to 0.7 s later, and evicted the session after a lease of 2 or 4 s. The checker found no fault of the client that explains it.

**Cause.** Unknown. A guess is that the client still had the old topology, and knew no live replica. The trace does not show its attempts.

**The guess is a real bug.** A new client polled one server of its file at a time for the topology, and each dead one cost a timeout. If it opened its session meanwhile, and that leader failed, it knew no live replica.
`OutdatedClientTest.*` shows this in four of six seeds. While a poll waits for a server without a connection, the client now also polls a connected one, and the test passes.

**Not confirmed.** The two original seeds give other runs on any later commit, so they cannot become tests, and fd5016d was not built again with the fix. The entry stays until a long run of `--reconfigure` seeds has passed.
