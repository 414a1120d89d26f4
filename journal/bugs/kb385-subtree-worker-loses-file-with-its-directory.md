# KB385: a subtree worker's descriptor fails although its file never left the subtree (open)

**Found by** an independent test of the fix of KB327, run by a model.

**Symptom.** An open file is moved to another directory of the subtree, and removed with that directory. 12 s later, the descriptor gives `ESTALE`.

**Cause.** Since KB327, a removed directory counts as outside. The stored state is the same whether it was inside or outside, so no rule in `Authorizer::check_inode` alone passes both scripts.

## Options

These were worked out from the code. None was built.

| Option | Obstacle |
|---|---|
| Record for each holder, at the move, whether the destination is in its subtree | The state machine knows neither a session's subtree nor ancestors on other shards. The leader must log a result for each restricted holder, and repeat it if the holders change |
| Store the destination's ancestors in the file | Every rename between directories would read other shards, also in a cluster without subtree certificates |
| Keep the parent of a removed directory | The files that name it are on any shard, so no shard knows when to erase the record |
| The leader remembers that it has accepted a session for a `moved_parent_id` | It needs a request between the move and the removal, and an election loses it |
| Store the moving session, whose rename was authorized | It covers only the worker's own renames |

The first is exact and costs nothing without subtree certificates.

**Test.** `subtree_worker_loses_file_moved_within_subtree.py`, an expected failure.
