# KB136: `expire` removed one name of a hard-linked file per period

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** Of four names that `--dry-run` listed, one was removed.

**Cause:** The command's own removal set the change time, which it then took for another program's change.

**Fix:** It removes an inode's names one after another. After each it reads the inode, and accepts the new change time if only the link count has
fallen by one.

**Cost:** One more request for each name but the last, and memory for each expired inode that has links left.

**Test:** `expire_keeps_hard_links.py`.
