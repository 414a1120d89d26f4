# KB623: added servers give no space while one server is down

Found by an independent test, run by a model. Three servers were full, one of them was down, and three empty ones were added. Writes got `ENOSPC` for 601 s.

The planner added copysets only after the rebalancing, which cannot end while a member is down, an added server has not started, or a chunk is lost.
The overflow copyset no longer waits for it. Its members must now be up: a server that never starts would otherwise take a position, and that copyset would prevent a usable one.

Cost: a cluster that is nearly full when it grows has one more copyset.

Tests: `added_servers_give_no_space_while_one_is_down.py`, and `MapPlannerTest.AddedServersGetAnOverflowCopysetOnceTheyAreUpAlthoughAMemberIsDown`.
