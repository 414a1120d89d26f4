# KB589: `capfs clone` gives group-only files to the caller's primary group

**Found by** an independent test, run by a model.

**Symptom.** A member of a project's group cloned a colleague's tree with modes 2770 and 0660. The clone had the caller's primary group and the same modes, so users outside the project could read it.

**Cause.** One `lchown` set both IDs, and its `EPERM` for the owner also left the group unchanged.

**Fix.** A second call sets the group alone. If that fails too, the new group keeps only the permissions that others have.
Removing all of the group's permissions, as the report proposed, would have made a file of mode 0644 unreadable for that group alone.

**Cost.** One more call for each file of another user.

**Test.** `clone_gives_files_to_primary_group.py`.
