# KB216: a root leader without a route to the data servers stopped all writes

**Found by** an independent test of the fix of KB108, run by a model.

**Symptom.** A metadata server started while its `connect` to the data servers failed with `ENETUNREACH`. It became the root leader, marked them all down, and kept leading.

**Cause.** Every quick failure counted as a refusal by the data server's host, which is no reason to hand over.

**Fix.** A quick failure counts so only if that data server has answered in this term. The error number was not used, because a rejecting firewall gives `ECONNREFUSED` too.

**Cost.** If the metadata servers restart before a quorum of the data servers, the root leadership passes through the replicas once, and those servers are marked down about 4 s later.

**Limit.** A firewall that starts to reset a leader's established connections still looks like stopped data servers, until the leader changes.

**Test.** `leader_without_data_route_stops_writes.py`.
