# KB827: a damaged newest manifest fails each later backup

**Found by** an independent test, run by a model.

**Cause.** The checks of the cluster's ID and of an unfinished recovery both read only the newest manifest.

**Fix.** Both use the newest one that is not damaged. The pruning treats the damaged one as in [KB637](kb637-removed-pack-stops-pruning.md).

**Test.** `damaged_manifest_blocks_backups.py`.
