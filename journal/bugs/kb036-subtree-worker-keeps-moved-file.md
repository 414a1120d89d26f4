# KB36: a subtree worker keeps a file that was moved out

**Found by:** The project's own notes, from reading the code.

**Symptom:** Through an open descriptor, the worker read what others wrote to the file after it had left the subtree, and committed its own writes.

**Cause:** A file records no parent, so the session's pin authorized every request.

**Fix:** A rename of a file's only link to another directory stores that directory in `Attributes.moved_parent_id`, and a new link clears it. The rename revokes every capability, and a pin
no longer counts while that directory is outside the subtree. A request field selects this, so an old log replays to the same state.

**Rejected:** Requiring a valid link hint in each request would fail an open descriptor after another client's rename inside the subtree, as in a log rotation.

**Cost:** Up to 12 bytes in such an inode. A subtree worker's requests for it need the shards of its ancestors, once a second.

**Tests:** `subtree_worker_keeps_moved_file.py`, `SubtreeTest.OpenFile*`.

## The second fix

The pin still counted if the file had several links, left by `link` and `unlink`, or left with the directory in which it was created. The manual listed that under the limits of Linux, until an audit, run by a model,
pointed out that it is a gap in the authorizer. KB385, KB386 and KB586 had the same cause: without a record, a pin authorized everything.

Now a pin authorizes nothing by itself. Each file has a `LinkRecord` of its existing links, which every change of entries maintains, and a request needs a recorded or hinted link in the subtree.
A file without links needs a pin, and its last link must have been inside. `lost_link_count` makes a request that has waited behind a move or a removal repeat its authorization.
A read of extents, which needed only a pin, gets the same check once the session has lost `kRead`.

| Option | Result |
|---|---|
| Store the authorizing directory with each pin | It shows that the directory is inside, but not that the file is still in it. Unlogged grants have no stored pin. Not built |
| Record only directories | The removal of one of two links in a directory would drop or keep both. A checksum of the name tells them apart. Not built |
| Record no link at a create, and rely on the client's hint | It saves the bytes below, but a restore and a read of extents have no hints. Files from earlier releases work this way until their first rename or link |
| Refuse a ninth link with `EMLINK` | Package stores have thousands. The record keeps the first and the newest seven, and hints cover the others |
| Check each commit | It would discard writes that had returned before the move. The first access from outside revokes the capability, and no new one is granted. Not built |

**Cost.** About 19 bytes in each file's inode and in its reports, and up to 16 inode IDs in each removal and rename. All of a subtree worker's requests for files need the shards of their ancestors, once a second.
A descriptor now fails with `ESTALE` when the file's last link inside is removed while one outside remains, which cannot be told from a move, and when a tree that `capfs remove` took is purged.

**Remains.** A capability that the worker holds when a directory leaves lasts until it is revoked.

**Tests.** `subtree_worker_keeps_file_of_moved_directory.py` with four ways out, and two more `SubtreeTest.OpenFile*` cases.
