# KB197: The third unreachable leader within 10 minutes did not hand over

**Found by:** an independent test of the fix of KB107, run by a model.

**How it showed:** Clients lost each of three servers in turn. In the third fault `fsync` blocked although two servers were reachable, and a lock
holder was evicted. Release 0.3.0 fails at the first fault.

**Cause:** A leader that gave up declines the leadership for 10 minutes, and `NodeDriver::give_up_leadership` skipped successors that decline.

**Fix:** The leader counts which follower relays which sessions. One that more than half of them reach becomes the successor even if it declines. It cannot
give up for the same cause, so the leadership stops moving. Handing over to any declining follower was rejected: if each client reaches another
server, the terms would stay shorter than a lease, and no dead holder would be evicted.

**Cost:** The leader keeps one map entry for each relayed session and follower.

**Tests:** `third_unreachable_leader_evicts_clients.py`, `UnreachableLeaderTest.EachLeaderHandsOver*` and `UnreachableLeaderTest.LeadershipStopsMoving*`.
