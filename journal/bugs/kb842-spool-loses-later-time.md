# KB842: a spooled file still loses another mount's modification time

**Narrowed.** **Found by** an independent test, run by a model. Another mount's `utime` after the last write succeeded, and had no effect after the close.

| Case | Cause | Result | Test |
|---|---|---|---|
| The writer calls `fsync` before, or afterwards and a `chmod` follows | [KB608's fix](kb608-spool-loses-attributes.md) took the cached attributes for the spool's time at the release of `kBuffer`. They could still have the time of the copier's commit | **Fixed.** The release records the spool's time | `spool_discards_later_time_of_other_mount.py` |
| Another mount's change precedes the write by under 20 ms | The writer has not regained `kBuffer`, so the `utime` revokes nothing, and nothing orders it with the write | **Open** | `spool_discards_time_set_around_write.py`, an expected failure |

| Option for the open case, none built | Assessment |
|---|---|
| Give `EBUSY` for each foreign `utime` until the final pass | Sound, but also fails the cases that work, among them `touch` just after the close |
| Compare the change time with the spool's time | Needs equal clocks, and would discard the time of a write just after a `utime` |
| The caller first waits until the writer has regained `kBuffer` | No reply shows that, and a commit of only a time does not change `data_version` |
| The shard delays the change until the spooling session holds `kBuffer` | Left to try. It changes a state transition and the protocol's models |
