# The kernel's link count must not reach 0

## Problem

Two threads of one mount linked one file and removed their links. `link()` failed with `ENOENT`, although its source always existed.

`vfs_link()` refuses an inode whose `i_nlink` is 0, without a request. `fuse_entry_unlinked()` decrements that count when the caller of `unlink()` processes the reply. If a
LOOKUP or GETATTR reply has installed the count after the removal by then, a file with one name reaches 0.

## Options

| Option | Outcome |
|---|---|
| Delay the other replies until the `unlink()` has returned | Not built. The only proof is the directory's lock, whose next holder may be waiting for such a reply |
| Always report one more link | `stat` would be wrong |
| **Until a barrier on the directory's lock, add one in entry replies and make the kernel discard GETATTR replies** | Built. `stat` returns the values of a discarded reply, and never those of an entry reply |

The barrier starts only when a reply with a positive count is due, so the removal of a last link needs none.

That was not enough. The kernel also discards entry replies while a node's size is uncertain, so it may never have seen a link that another client made.
`LinkSucceedsAfterRemovalOfAnotherMountsLink` failed in each run. The daemon now raises the count to 2 before it answers the removal of a file that may have other links.

## Stalls across shards

`link` and `unlink` across shards revoke from their own client while the caller holds the directory's lock. Expiring an entry needed that lock, and waited 250 ms for it.
The [expiry without a lock](kernel-entry-cache.md) removed the wait.
