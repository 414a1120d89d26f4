# KB386: a link outside the subtree restores a worker's access to a moved file

**Found by** an independent test of the fixes of KB36 and KB327, run by a model.

**Symptom.** A worker's open file was moved out of its subtree, linked outside, and overwritten. The worker read the new content, also after the link was removed.

**Cause.** A link, and a rename of one of several links, cleared `moved_parent_id`, so the session's pin authorized every request again.

## Options

| Option | Result |
|---|---|
| Keep `moved_parent_id`, and rely on link hints | A worker has no hint for a link that another client adds inside, which `SubtreeTest.OpenFileSurvivesWhileAnotherLinkIsInside` requires to work, nor for one that it has removed. Not built |
| Replace `moved_parent_id` by the link's directory | A backup with `cp -al` to the outside would fail the descriptors inside. Not built |
| **Record the directories of the later links** in `linked_parent_ids` | Chosen. A pin counts if any recorded directory is inside |

An unlink keeps the record, so a descriptor survives the removal of its link. A rename of the only link starts a new record.
`AuthorizedFile.linked_parent_count` detects such a rename into the directory that `moved_parent_id` already names (see KB326).
`CommandFeature::kLinkedParents` keeps the result of old commands; old transactions have no `linked_parent_ids`.

**Cost.** Up to 8 inode IDs in a file that was moved and then linked.

A ninth directory cleared the record, and the pin counted again, until the second fix of [KB36](kb036-subtree-worker-keeps-moved-file.md).

**Tests.** `subtree_worker_follows_linked_file.py`, `SubtreeTest.OpenFileThatIsMovedOutIsRefusedAfterLinksOutside`, `MovedFileTest.*`.
