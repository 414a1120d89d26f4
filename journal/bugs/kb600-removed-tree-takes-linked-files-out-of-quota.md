# KB600: a removed tree takes hard-linked files out of their quota

**Found by** an independent test, run by a model.

**Symptom.** After `cp -al current previous; capfs remove previous`, the files of `current` counted nothing and had no limit, also after the purge. `fsck` was clean.

**Cause.** The removed directory lost its quotas, and the scan gave that to each child, whatever its other links.

| Option | Result |
|---|---|
| Skip each file with several links | Not built. A tree whose links are all inside it, such as a Rust build, would count until the purge. So would the files of `current` after their removal |
| Count the removed links in the inode | Not built. A scan repeats its messages, so a count is not idempotent |
| Record the removed directories among those of the file's `LinkRecord` | Chosen |

**Fix.** A removed tree keeps its quota IDs and gains `kRemovedTreeId`. A file takes that ID only if this is certainly its only link; a purge can erase the scanned link before the message arrives. Otherwise the file records the directory. `is_unreachable()` answers for all cases, and `fsck` reports an unreachable file in a reachable directory.

The directories are stored in `last_ancestor_ids`, which was empty while a file had a link. A field of its own would be clearer.

**Cost.** Each `capfs remove` and restore of a tree starts a scan, also without quotas; see [KB606](kb606-removed-directories-exhaust-quota-limit.md). A file with an incomplete record (over 8 links, or links from 0.5.0) counts until the purge of its last link. That is KB785, which this fix has caused: `removed_tree_with_many_links_keeps_counting.py`.

**Left.** A file that 0.5.0 has taken out looks like one with a link across a quota's border, so `fsck` does not report it; a new count repairs it.
By the code, a transaction on another link that is planned between the arrival of the scan's message and its log entry overwrites the record. After a removal the file then counts until the purge. After a restore it may not count, which `fsck` reports.

**Test.** `removed_tree_takes_linked_files_out_of_quota.py`; in `QuotaTest`, `LinkedFileCountsWhileOneLinkIsOutsideRemovedTrees`, `ImmediatePurgeKeepsTheOtherLinksCounted` and `CheckerFindsUncountedFileOutsideTheTrash`.
