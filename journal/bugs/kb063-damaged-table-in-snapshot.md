# KB63: a damaged RocksDB table got a valid snapshot checksum

**Found by** an independent test of the metadata servers, run by a model.

**Symptom.** One bit flipped in a table file before the next snapshot. The replica then failed at each replay, for ever. If it was the leader
and another disk was replaced later, the new replica received the damage, and the shard stopped for good.

**Cause.** The manifest's CRC32C was computed from whatever the file contained when the snapshot was taken. Every later check compared with that.

**Fix.** RocksDB now computes each table's CRC32C while it writes it. A snapshot is published only if its MANIFEST opens, lists every table,
and has the same checksums as the files. The check also runs before a received snapshot is published, and at each start, which covers the
snapshots of earlier releases; their tables are checked block by block. A failed check at creation makes the replica rebuild its store from
the previous snapshot and the log, and it keeps its identity.

Block checksums for all tables were rejected: they need a second read of each file.

**Cost.** One read of the MANIFEST for each snapshot. A start reads the tables of earlier releases twice, until compactions have replaced them.

**Tests.** `damaged_table_enters_snapshot.py`, `damaged_table_spreads_to_new_replica.py`, and
`RocksDbStoreTest.VerifierDetectsDamageInTablesAndInTheManifest`, which flips a bit in every byte of the MANIFEST.
