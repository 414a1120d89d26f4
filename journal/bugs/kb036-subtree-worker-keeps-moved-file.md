# KB36: a subtree worker keeps a file that was moved out

**Found by:** The project's own notes, from reading the code.

**Symptom:** Through an open descriptor, the worker read what others wrote to the file after it had left the subtree, and committed its own writes.

**Cause:** A file records no parent, so the session's pin authorized every request.

**Fix:** A rename of a file's only link to another directory stores that directory in `Attributes.moved_parent_id`, and a new link clears it. The rename revokes every capability, and a pin
no longer counts while that directory is outside the subtree. A request field selects this, so an old log replays to the same state.

**Rejected:** Requiring a valid link hint in each request would fail an open descriptor after another client's rename inside the subtree, as in a log rotation.

**Cost:** Up to 12 bytes in such an inode. A subtree worker's requests for it need the shards of its ancestors, once a second.

**Tests:** `subtree_worker_keeps_moved_file.py`, `SubtreeTest.OpenFile*`.

**Remains:** The pin still counts if the file had several links or left by `link` and `unlink`, or if it left with the directory in which it was created
(`subtree_worker_keeps_file_of_moved_directory.py`). That needs every parent of every file on record, and a revoke of all capabilities below a moved directory.
