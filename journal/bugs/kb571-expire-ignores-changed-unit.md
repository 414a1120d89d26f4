# KB571: `expire --unit-depth` removed a directory that was touched during the command

**Found by** an independent test, run by a model. `touch UNIT` between the first scan and that unit's turn did not keep it.

**Cause.** The second scan left out the unit's root, and the removal checked only its inode number. Also, any change below the root between that scan and the removal went unnoticed.

**Fix.** The root is read again, and the removal has `unchanged_inode`. The tree is then checked once more in the trash, and restored if anything in it has changed, or if its parent has moved.

| Option | Result |
|---|---|
| Only `unchanged_inode` | Covers the finder's script, but no change below the root. On 0.5.0, a job that touches files just ahead of the command loses many of its trees |
| Lock the whole tree for the removal | A transaction over an unbounded number of inodes. Not built |
| Check in the trash, and restore | Chosen |

**Cost.** A third scan of each removed tree. A tree that changes in that window is absent until its restore, usually for less than a second. It stays in the trash if the command is killed then, or, with an error, if its name is in use again.

**Tests.** `expire_unit_ignores_changed_root.py` and `expire_unit_loses_concurrent_change.py`.
