# KB722: one refused file blocks the restore of its tree

**Found by** an independent test, run by a model. The fix of [KB586](kb586-trashed-link-keeps-moved-file-in-subtree.md) caused it.

**Symptom.** One of a tree's 20 files had a link outside a worker's subtree. After `rm -rf`, each `trash restore` of that worker printed "Permission denied" without a name, and no file was reachable.

**Cause.** `TrashManager` stopped at the first error other than a name in use, and a directory returns only after its content. The restore of the names below an existing directory stopped in the same way.

**Fix.** An entry that a shard refuses stays in the trash, and the restore continues. The command names the refused paths and the remedy, and exits with 1.

Returning the error after the rest was not enough: it has no path, and the command sends 24 names at a time, so it would have stopped after the first group.

**Cost.** A tree can return without some of its files. One reply names at most 12 paths, and `trash list` shows all. The paths use the reply's existing `entries`, so the protocol is unchanged.

**Test.** `outside_link_blocks_restore_of_tree.py`, with two variants. It now also requires the exit status, the name, that the refused file stays away, and that an unrestricted mount restores it.
