# KB197: The third unreachable leader within 10 minutes does not hand over

**Found by:** an independent test of the fix of KB107, run by a model.

**How it showed:** Clients lost each of three servers in turn. In the third fault `fsync` blocked although two servers were reachable, and a lock
holder was evicted. Release 0.3.0 fails at the first fault.

**Cause:** A leader that gave up declines the leadership for 10 minutes, and `NodeDriver::give_up_leadership` skips successors that decline.

**Fix:** None yet; no attempt was made. A follower that relays the clients' renewals could end its decline.

**Cost:** None.

**Test:** `third_unreachable_leader_evicts_clients.py`, an expected failure.
