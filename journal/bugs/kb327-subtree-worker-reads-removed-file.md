# KB327: a subtree worker regains a moved file once its directory is removed

**Found by** an independent test of the fix of KB36, run by a model.

**Symptom.** A worker's open file was moved out of its subtree, overwritten, and removed with its new directory. Within seconds, the worker could read the new content.

**Cause.** `Authorizer::check_inode` accepts the session's pin if the directory in `moved_parent_id` no longer exists, because it cannot tell where that directory was.

**Fix.** A removed directory counts as outside the subtree.

**Cost.** That also fails the descriptors and buffered writes of a file that is renamed and removed with its directory inside the subtree.
Avoiding it needs a stored record of the removed directory's ancestors, see [KB385](kb385-subtree-worker-loses-file-with-its-directory.md).

**Test.** `subtree_worker_reads_removed_file.py`.
