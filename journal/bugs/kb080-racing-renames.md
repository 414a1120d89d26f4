# KB80: two mounts rename one name and both succeed

**Found by:** An independent check of recorded histories, run by a model.

**Symptom:** Both workers claimed 18 of 600 jobs, and 10 of 600 pairs of exchanges returned 0 twice and exchanged once.

**Cause:** The other mount moved the source between the two lookups of the kernel. Both then gave one inode, for which `vfs_rename` returns 0 without a request.

**Fix:** If a lookup finds a file that the kernel knows under another name, the daemon reads the stack of the caller. In a rename it answers `ESTALE`, and the kernel repeats both lookups. In that repetition the daemon sees the source, and refuses only if that has moved again.

**Cost:** A stack read for the first lookup of a new or renamed file, and a hash for each kernel inode. A rename that loses the race in its repetition is restarted (KB196).

**Tests:** `racing_renames_both_succeed.py`.

**Remains:** a caller whose stack the daemon cannot read, for a file also one that it cannot restart (KB217), and a race in which another process of the same mount looks the destination up between the two lookups.

**A second test, run by a model,** found three faults in the first version:

- The record of a repetition that had ended in the kernel failed the thread's next rename with `ESTALE`. Each refusal now starts a record of its own, and `RENAME_NOREPLACE` is not checked (`rename_after_refused_rename_gets_estale.py`).
- A file that had once been seen under the destination's name escaped the check. A rename's revalidation is now refused if another name is on record (`racing_renames_of_requeued_file_both_succeed.py`).
- Two mounts that renamed one directory within its parent both got 0. The renames of directories already need the kernel's one repetition for other races, so this case uses no `ESTALE`.
  If a rename's lookup of its destination finds a directory that the kernel has under another name of that parent, the reply has a private node. The two inodes then differ, and the shard decides.
  The daemon reads the destination's path from the caller, because a source must keep its node, with the mounts below it. This costs a stack read for the first lookup of a renamed directory, and has the same remainder as for files
  (`racing_directory_renames_both_succeed.py`, `racing_directory_exchanges_cancel_out.py`).

## The rename barrier, which replaces the inspection above

A rename holds the exclusive lock of its source's directory across both lookups. So a node gets a new name only after a barrier on each directory in which it
lost another name. The barrier starts at the revoke. It is a lookup of a random name, which takes the shared lock: an exclusive barrier would wait for the
very lookup that needs it. After 20 ms, a file's lookup gets a placeholder node and a directory's a private node, so the kernel sends RENAME and the shard decides.

**Tests:** `racing_traced_renames_both_succeed.py` had 54 double claims among 1,200 jobs of traced callers before, and none after. Its cases with a polling process did not fail before either.

**Two faults of the first version:**

- `racing_directory_exchanges_cancel_out.py` and `subtree_link_returns_enoent.py` hung. We first suspected a deadlock with the expiry's exclusive barrier. The cause was that several lookups
  waited for one `Promise`, which keeps only its last waiter. A barrier now ends through a `Condition`.
- `open(O_PATH)` kept a placeholder, for which every call gave `ESTALE`, and a rename's source directory could get a private node. After the timeout the daemon now reads the caller's stack,
  and returns the real node if that proves another call or the source's lookup. An unknown stack gets the placeholder, so the inspection cannot cause a double claim.
  A placeholder also serves `GETATTR` and `READLINK` (`moved_file_descriptor_gets_estale.py`).

**Cost:** A rename that loses the race waits 20 ms. On a loaded machine, the exchanges took 21 s against 19 s, and the concurrent links made 1,296 calls against 840, in one run each.

**Remains (KB360):** a hidden caller's `O_PATH` descriptor of a placeholder cannot be opened again (`hidden_caller_cannot_reopen_moved_file.py`). Its LOOKUP equals that of a rename, and a waiting
writer blocks the barrier even if the caller has only the shared lock, so no timeout tells them apart. Opening the placeholder would give the file a second page cache.
