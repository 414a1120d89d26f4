# KB15: the name of an existing state directory was not synced

**Found by** a review of the code, by a model. A mock that logs each `fsync` confirmed it; no power loss was injected.

**Cause.** A server synced the parent of its state directory only after its own `mkdir`. If an operator, systemd or a crashed first start had
created the directory, a power loss could remove it with all synced writes in it.

**Fix.** Each start syncs the parent of every component of the path. An error for an existing component is ignored, because an ancestor may be
unreadable or on a read-only file system.

**Cost.** One `fsync` for each component, at the start.

**Test.** `existing_state_directory_is_not_synced.py`.
