# KB652, KB660, KB662: a mount forgot a loss that it could not see

**Found by** two independent tests, run by models.

| ID | Trigger | Effect |
|---|---|---|
| KB652 | An incomplete file goes to the trash and is restored | `syncfs` and the rename of its directory succeed |
| KB660 | Another mount renames the file of a subtree worker, which then loses a write | The same |
| KB662 | The file leaves that subtree, and is recovered | They fail with `EACCES` for ever |

**Cause.** The client confirmed a loss by the file's attributes, and took "no visible link" and "no known link" for a removal. The shard erased its own record when the file entered the trash.

**Fix.** What the client cannot see, it leaves to the shard's list of this mount's losses, which needs no link. From namespace format 7 on, the record stays in the trash.
The list omits such a file but says that there is one, so the client keeps asking.

**Cost.** While an incomplete file of the mount is in the trash, each `syncfs` and directory rename sends its shard two requests.

**Tests.** `restored_incomplete_file_passes_syncfs.py`, `rename_publishes_forgotten_loss.py` with its variant, and `moved_incomplete_file_fails_all_renames.py`.
