# KB586: a trashed link keeps a moved file in its subtree

**Found by** an independent test, run by a model.

**Symptom.** A file was published by `link` and `unlink` under a trash retention, and then moved out of a worker's subtree. The worker's descriptor read later content, and `trash restore` of the temporary name gave it a lasting link.

**Cause.** The move counted the trashed link, and so recorded no destination. A restore was authorized for its directory only, although it adds a link.

**Fix.** The link record of [KB36](kb036-subtree-worker-keeps-moved-file.md) has only links outside the trash. The restore of a file is authorized like a link: the file has a link in the subtree, or has none and lost its last one there.

The report proposed to count only visible links at the move, and to check a restore only while the file has some. The worker could then still have restored a file that was changed and removed outside.

**Cost.** A subtree worker cannot restore its link to a file whose other links are all outside, such as those of a package store. An unrestricted mount can.

**Test.** `trashed_link_keeps_moved_file_in_subtree.py`.
