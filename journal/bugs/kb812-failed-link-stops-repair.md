# KB812: one failed link between two data servers stops a repair

Found by an independent test, run by a model. A server with a new disk could not reach one member, and had copied nothing after 40 s, although the third member was complete and reachable.

A reconciliation returned at the first member that failed. One link gives each of its servers one reporter, so neither is excluded. A former member's transfer of its chunks had the same mistake.

Both now continue with the other members. The reconciliation still fails at the end, and the former member deletes nothing, so the copies are restored but no rule of completeness is weaker.

| Alternative | Why it was not built |
|---|---|
| Count the server as complete after it has listed one complete member | The other end of the link must list it too before the copyset is fully replicated, so the status would not change |
| Exclude one of two servers that report each other | It takes a replica away from all copysets of that server for one link |

While the link is down, `status` calls both servers `recovering`, a drain that involves both waits, and each pass lists the reachable members again.

Tests: `link_between_data_servers_blocks_repair.py`; `HealingTest.EmptyDiskIsFilledAlthoughOneMemberIsUnreachableFromIt` and `ReplacedServerSendsAndKeepsItsChunksWhileOneMemberIsUnreachable`.
