# KB550: an append that a takeover holds overwrites another mount's record

Found by an independent test, run by a model. A job appended with `RWF_APPEND`, AIO or io_uring, another mount appended and synced, and a local process called `fstat`.
12 takeovers overwrote 3 to 8 synced records, and no call failed.

The kernel loads `i_size` for the WRITE. The drain held that request, and the old daemon then raised `i_size` for the `fstat`. Only `SizeState::replaced_sizes` knew the old value,
so the successor took the request for a write at that offset.

| Option | Result |
|---|---|
| Treat the offset of every inherited WRITE as a possible size | Not built. The flags of AIO and io_uring are not in the caller's registers, so each such write in the middle of an image would get `EBUSY` |
| Hand over the set of sizes | Not built. One held request can see hundreds of sizes, and a record has a fixed size |
| Hand over their range, as a `WriteHistory` | Chosen. It is recorded before the kernel can act on a change, so it covers crashes too, and it ends with the next holder of the inode lock |

The cost is one record for each write and SETATTR, in memory. An asynchronous write into the range by which another mount has just changed the size can get `EBUSY` once (KB33).

`takeover_append_overwrites_synced_records.py` lost 3 records with 0.5.0, and none with the fix. `NodeModelTest.DetectsASuccessorWithoutTheWriteHistory` shows the bug in the model of the kernel.
[Restart state](../restart-inventory.md) has what the search for the same mistake found.
