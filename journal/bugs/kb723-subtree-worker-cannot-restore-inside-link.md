# KB723: a subtree worker cannot restore a file whose links are all inside

**Found by** an independent test, run by a model. The fix of [KB586](kb586-trashed-link-keeps-moved-file-in-subtree.md) caused it.

**Symptom.** `trash restore` failed with `EACCES` for a file with nine links, or with two that 0.5.0 had made.

**Cause.** A restore needs a link in the subtree. The remaining link was not in the file's `LinkRecord`, and a restore carried no hints.

**Fix.** The shard still demands that proof. If the record has fewer links than the file, it refuses with `kNotPermitted`. The client then searches its subtree for a link (`LinkFinder`), and repeats the request with that hint, which the shard verifies.

| Option | Result |
|---|---|
| Accept a file whose record is incomplete | The unrecorded link may be outside, as in a package store or after a move by 0.5.0. That is KB586 again. Not built |
| Send only the hints that the client has cached | A mount that has not looked the other link up has none. Not built by itself |
| Search on the shard | It would block the session's requests, and needs a new call between the shards. Not built |

**Cost.** Such a refusal makes the mount list directories, the nearest first, once for each command of up to 24 names. A file with many links that are all outside causes the whole search.

**Remains.** The search ends after 262,144 inodes. A file whose only links are unrecorded and beyond those is refused by name, and the rest of its tree returns ([KB722](kb722-outside-link-blocks-restore-of-tree.md)).

**Tests.** `subtree_worker_cannot_restore_inside_link.py`, also with `CASE=distant` and with data of 0.5.0. `outside_link_blocks_restore_of_tree.py` with `CASE=unrecorded` shows that unrecorded links outside are still refused.
