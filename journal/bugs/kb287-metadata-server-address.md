# KB287: a metadata server that was added again listened on its old address

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A name was removed and added with another address. The server started with its old state directory, and its shards never finished moving.

**Cause.** The server listened on the address in its stored topology. Only the start of a further replica opened another one, and that start failed if the
process had listened there before.

**Fix.** The server also listens on each new address that a topology gives it. If it cannot listen on the stored one, it fetches the topology before it fails.

**Cost.** The old port stays open until the next start. A start on an occupied port fails up to about 2 s later.

**Tests.** `RemovedServerTest.MetadataServerWithAnOldTopologyListensOnItsNewAddress`, `RemovedServerTest.RunningMetadataServerListensOnItsNewAddress`,
`RemovedServerTest.MetadataServerStartsAlthoughItsOldAddressIsInUse`.
