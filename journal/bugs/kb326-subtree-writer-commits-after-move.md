# KB326: a subtree worker that writes during a move keeps committing

**Found by** an independent test of the fix of KB36, run by a model.

**Symptom.** A file was moved out of a subtree while a worker wrote to it. The worker's later writes and `fsync` calls succeeded for more than two leases, and changed the file.

**Cause**, from reading the code. `Authorizer` checks a request when it arrives. An acquire request that arrives while the rename waits for its revoke is
authorized, and is granted after the rename. A commit needs only that capability.

**Fix.** A refusal of the commit would discard the worker's buffered writes. Instead, the leader logs with each request the `moved_parent_id` that it has authorized.
If that differs when the request runs, it fails with `kOverloaded`, and the client's repetition is authorized again.

**Cost.** One more record read for each such request of a subtree worker; not measured.

**Test.** `subtree_writer_commits_after_move.py`.
