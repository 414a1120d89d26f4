# KB538: a healthy client is evicted after a reconfiguration and two failovers (open)

**Found by** `capfs_simulate --shards 3 --reconfigure` at fd5016d, in seeds 3002866 and 3006592. 10,000 other seeds at 97ef87c had no such failure. It may be KB32.

**Symptom.** In both seeds, metadata servers had been added and drained. The client opened its session within 3 ms of an election, and a metadata server failed within 0.2 s.
The next leader was elected 0.6 to 0.7 s later, and evicted the session after a lease of 2 or 4 s. The checker found no fault of the client that explains it.

**Cause.** Unknown. A guess is that the client still had the old topology, and knew no live replica. The trace does not show its attempts. No fix was tried.
