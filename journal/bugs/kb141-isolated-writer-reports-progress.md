# KB141: a writer that reached no data server blocked readers without a limit

Found by an independent stress test, run by a model. Another mount's `open` and `unlink` still waited after 60 s, in a healthy cluster.

**Cause.** Any upload that was being retried counted as progress of the revoke.

**Fix.** Uploads stop counting once the root shard has kept confirming a writable copyset for 15 s, while no member of any such copyset
answered this client. The writer is then stuck, and is evicted two leases later.

**Cost.** That writer loses its buffered writes, as after a full partition, but only if another client waits for one of its files.

**Rejected.** Counting only finished chunks would evict every writer during an outage of the data servers, and a writer on a slow link.

**Remains.** A path that passes pings but no large packets still counts as progress.
A link of 10 KiB/s that queues pings behind an upload counted as isolation, until [KB313](kb313-saturated-uplink-evicts-writer.md) was fixed.

**Tests.** `writer_without_data_servers_blocks_readers.py`, `BlockedUploadTest`.
