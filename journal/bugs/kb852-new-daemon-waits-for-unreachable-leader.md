# KB852, KB853: a new daemon that reaches only followers does not start

**Open. Found by** an independent test, run by a model, of KB626's fix. 0.5.0 has no relay at all.

**Cause.** `find_mount_root` sends `ResolveDirectoryRequest` before any session exists, for a subdirectory and for each takeover. Only openings and renewals start a relay.

**Fix to try.** Let a follower forward that call after its own check of the scope. A takeover's new daemon then needs its relay within the lease. None was built.

**Tests.** `subdirectory_mount_waits_for_unreachable_leader.py` and `takeover_waits_for_unreachable_leader.py`, expected failures.
