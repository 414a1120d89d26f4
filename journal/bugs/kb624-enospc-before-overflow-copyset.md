# KB624: `ENOSPC` just before the overflow copyset is added

Found by an independent test, run by a model. While the small disks of seven servers filled up, `fsync` failed although three servers had 360 MiB free.

A server refuses chunks up to two heartbeats before the map calls it full, and that map also has the overflow copyset. The client took the refusals as final.
It also trusted an old map in which all copysets were full, although servers had been added since.

| Option | Result |
|---|---|
| Add the overflow copyset earlier, by another threshold than the median | A fast writer still fills the rest between two heartbeats. Not built |
| Return `kNoSpace` only under a map that confirms it | A disk that refuses writes although it reports free space would block the writer for good. Not built |
| The same, with five repetitions within 3.1 s | Chosen. The map must have been confirmed within a second, if the root shard answers |

Cost: the first `ENOSPC` of a full cluster comes up to a second later, and after 3.1 s if the map never confirms it. A refused client asks the root shard for the map about once a second.
The race remains if the root shard changes no map for those 3.1 s.

Tests: `write_fails_before_overflow_copyset_exists.py`, and `PlacementTest.WriteWaitsForTheOverflowCopysetIfTheMapLacksTheFullServers`.
