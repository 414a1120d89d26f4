# KB759: `link` fails with `ENOENT` beside a rename onto another link

**Found by** `HardLinkTest.LinkSucceedsWhileOtherLinksAreRemovedOrReplaced` with four shards, which failed once at a load average of 80.

**Cause.** [`PendingUnlinks`](../hard-links.md) kept one removal for each node, because the caller of a removal holds the node's lock. A rename whose lookup has returned a placeholder does not.
While a preempted `unlink` had its reply and had not yet decremented the count, such a rename replaced its record. The barrier on the rename's directory then passed, a `stat` installed the count 1, and the `unlink` lowered it to 0.

**Fix.** A node has a record for each directory, and all their barriers must pass.

**Limit**, by the code. The state for a restart has only one directory for each node, so the fault can still occur across a restart.

**Tests.** `PendingUnlinksTest.UnlinkInAnotherDirectoryDoesNotEndAnEarlierOne`. A script that starved the caller of `unlink` on a real mount got `ENOENT` in at least 13 of 25 rounds before the fix, and in none after it.
It depends on the scheduler, so it is not in the suite.
