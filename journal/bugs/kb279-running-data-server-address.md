# KB279: a running data server kept its old address

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A removed server keeps running. After its name was added with another address, it stayed `down`, and the rebalancing never ended.

**Cause.** The fix of [KB137](kb137-data-server-address.md) compared the addresses only at the start.

**Fix.** The server compares them whenever its topology is confirmed, and also listens on a new one. That replaces the query at the start, and its delay.

**Cost.** None. It tries each new address once, because a proxy may own it. The start still fails if the machine lacks the address in `cluster.toml`.

**Tests.** `RemovedServerTest.RunningDataServerListensOnItsNewAddress`, `added_data_server_listens_on_old_address.py`.
