# KB539: a pruning removed the intact copy of a chunk

**Found by** reading the code, and shown by an independent test, run by a model. A killed pruning had left two copies, of which the first was damaged. In a second case, an index was absent during the pruning.

**Cause.** The store knew one location for each digest, and removed each pack that it had not loaded.

**Fix.** It knows all copies, and a read falls back to another one. Before a copy is removed, the one that stays is read and verified, also if the pruning has just written it. While a kept backup lacks a blob, no pack without an index is removed.
All of that precedes the removal of the first manifest.

A first version copied only the damaged blob. The script still failed: `verify` names the pack, the operator removes it, and its other blobs had lost their second copies. Now the whole pack is rewritten.

**Cost.** A pruning reads the blobs that it moves twice.

**Test.** `pruning_removes_intact_copy.py`, also with `CASE=index`.
