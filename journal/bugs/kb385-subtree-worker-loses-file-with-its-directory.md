# KB385: a subtree worker's descriptor failed although its file never left the subtree

**Found by** an independent test of the fix of KB327, run by a model.

**Symptom.** An open file is moved to another directory of the subtree, and removed with that directory. 12 s later, the descriptor gave `ESTALE`.

**Cause.** Since KB327, a removed directory counted as outside. The stored state was the same whether it had been inside or outside.

| Option | Result |
|---|---|
| Record for each holder, at the move, whether the destination is in its subtree | The state machine knows neither a session's subtree nor ancestors on other shards. A check by the leader after the move loses the race with `mv; rm -r`. Not built |
| The shard stores the destination's ancestors in the file | Every rename between directories would read other shards. Not built |
| Keep the parent of a removed directory | The files that name it are on any shard, so no shard knows when to erase the record. Not built |
| The leader remembers that it has accepted a session for a `moved_parent_id` | It needs a request between the move and the removal, and an election loses it. Not built |
| Store the moving session, whose rename was authorized | It covers only the worker's own renames. Not built |
| **The renaming client sends the ancestors**, which it has from the path walk | Chosen. They count only once the destination is removed |

A client that lies can only let a holder keep a file that the client itself may move.

**Cost.** Up to 16 inode IDs in a file that has moved between directories, and no message.

**Limits.** The ancestors are those at the move. If the directory then leaves the subtree and is removed, the holder has the file again, as it has any other file that left with its directory.
A client that holds no capability on the destination knows no ancestors, and the removed directory then counts as outside.

The second fix of [KB36](kb036-subtree-worker-keeps-moved-file.md) removed the first limit: the ancestors are now those at the removal of the last link.

**Test.** `subtree_worker_loses_file_moved_within_subtree.py`.
