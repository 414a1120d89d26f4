# KB290: collection resume failed while an added shard had not formed

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With one metadata server down after `set-shards`, `collection pause` succeeded, but `collection resume` and `certificate revoke` exited with 1.

**Cause.** Both called every shard.

**Fix.** They skip unformed shards, which have no session and were never paused.

**Cost.** None.

**Test.** `collection_resume_fails_with_unformed_shard.py`, `revoke_fails_with_unformed_shard.py`.
