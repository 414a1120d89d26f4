# KB156: two replaced data servers acknowledged a write

Found by an independent test, run by a model. `fsync` succeeded and `status` was healthy, but no current member had the chunk.

**Cause.** Two members and a client kept an old, degraded map. The third member returned alone, counted as complete, and so
allowed the replacement of the other two, which had never heard of a later epoch.

**Fix.** The fix of KB59 keeps such a majority in the copyset for an hour. A primary now also refuses writes to a degraded copyset
after 30 minutes without a heartbeat that confirms its map.

**Cost.** After 30 minutes without the root shard, only complete copysets take writes.

**Tests.** `replaced_servers_acknowledge_write.py`, `HealingTest.ReplacedMembersAcknowledgeNoWrite`. The original script required
the replacement within 50 s, which no longer happens.
