# KB828: a superseded restore replaces synced files in the published tree

**Narrowed. Found by** an independent test, run by a model.

**Symptom.** A resumed restore was paused past its lease. Another run published the tree, and jobs rewrote its files. The first then replaced over 90% of them with the backup's content.

**Cause.** It checked its lock only after the whole build. Its client opened new sessions, and continued by inode ID in directories that were now published.

| Option | Result |
|---|---|
| Check the lock before each change | A change that has passed the check can still wait through the pause |
| Give the client no second session | Does not cover a run that is cut off only from the lock's shard |
| Check the lock under a valid lease *after* finding an entry unfinished, and remove only that inode | Chosen. A later owner also finds it unfinished and replaces it, so that inode is never published. Each job also checks the lock first, which ends the run |
| Resume into new directories, and move the finished files there | Exact for all changes, because no stale run knows a published directory. Not built; this is the option to try |

**What remains.** The jobs that were running at the pause, at most 256, can each create a name that is absent, or set a directory's saved attributes, policy or quota. No file is removed or overwritten.

**Cost.** Each job reads the lock's cached attributes, so a restore waits while the lock's shard has no leader.

**Test.** `superseded_restore_overwrites_published_files.py`.
