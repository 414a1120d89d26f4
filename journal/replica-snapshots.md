# Snapshots of a metadata replica

## Problem

The Raft log already makes every command durable, so RocksDB runs without its write-ahead log. A
snapshot must then hold the store at exactly one log index, together with the services' state in
memory. Commands are not idempotent: one later write in the checkpoint is applied twice after a
restart. The event loop also serves lease renewals and heartbeats, so it cannot wait for a flush.

## Options

Measured with 150,000 new entries of 16 + 128 bytes in the memtable, three rounds, alternating, on a
32-core virtual machine with a load average near 50.

| Option | Event loop blocked | Result |
|---|---|---|
| `Checkpoint::CreateCheckpoint` on the loop | 300, 203, 219 ms | Exact, but a large part of the election timeout of 500 ms |
| The same call on a worker | | Includes later writes. Not built |
| Writes go to an overlay map during the checkpoint | | Needs merged scans, and draining it blocks the loop. Not built |
| Seal the memtable on the loop; a worker waits for that flush and links the files | 1.09, 0.58, 0.61 ms | Chosen. The whole checkpoint took 147, 179, 178 ms |

Without a write-ahead log, a checkpoint that does not flush holds exactly the flushed memtables. It is
wrong only if the next memtable fills and is flushed before the files are linked. The worker therefore
checks afterwards that every later write is still in the active memtable, and otherwise fails; the
snapshot is retried. Counting RocksDB's `OnMemTableSealed` events was the first idea. It was dropped
because nothing documents that the event precedes the flush.

Table files never change, so a snapshot reuses their checksums from the previous manifest and reads
only new files. A start reads all of them.

## The services' state

At first `ReplicatedService::save_state()` ran on the loop, in time proportional to the capability
table. [shard-scale.md](shard-scale.md) has the copy-on-write table that replaced it.

## Checks of the tests

Each sync was removed in turn.

| Removed | Caught by |
|---|---|
| Sync of a created file | `FaultAtEachDiskOperationOfCreationLosesNothing` |
| Sync of a received file | `FaultAtEachDiskOperationOfInstallationLosesNothing` |
| Sync of the directory after the rename | Both |
| Sync of the directory at start | At first by nothing: the next snapshot synced it before the power loss. The tests now suppress later snapshots, and both catch it |
