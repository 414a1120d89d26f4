# KB585: a waiting rename replaces root's file after its directory was write-protected

**Found by** an independent test, run by a model. KB56 had named the gap.

**Symptom.** A user's rename waited for the flush of 256 MB. Meanwhile root, on another mount, ran `chmod 755` on the destination and created that name. The rename then replaced root's synced file.

**Cause.** Only the kernel checked a directory's write permission, before the request. The shard repeated the checks of owners, but did not know a caller's groups.

**Fix.** Each create, link, removal, rename, restore and purge carries its caller, also for user 0, and `check_permissions` compares it with each directory that the plan writes. That runs after every wait.
A transaction plans under its locks and commits later, so a change of a directory's mode or owner now waits for the locks of its entries.

| Option | Result |
|---|---|
| Send the mode and owner that the kernel has checked, and answer a difference with `ESTALE` | The daemon does not know which of its replies the kernel has used. The kernel repeats a call only once, so two harmless `chmod` calls would fail a permitted change. Not built |
| Read the groups and capabilities from `/proc` for each change | A thread switch and up to three files for every create. Not built |
| Read them only after a refusal, as for KB56 | Two round trips for each change in a group's directory. Not built |
| **Read them if the user and primary group do not suffice** for the known mode, or after a refusal | Chosen |

**Cost.** About 10 bytes in each such request. A caller that relies on a supplementary group or a capability, such as root in a user's directory, causes one inspection of `/proc` for each change.

**Limits.** The daemon cannot read the rights of a hidden caller. It assumes those that the mode at the request's arrival requires, and the directory's group if that may write. So a change from 0777 to 0775 does not stop such a caller.
A waiting `truncate` or `setxattr` is not compared with a new mode of its file.

**Tests.** `waiting_rename_ignores_directory_mode.py`, `CallerPermissionTest.EachChangeOfEntriesNeedsWritePermission` and `WaitingRemovalTakesNoEffectAfterItsDirectoryIsProtected`.
`shard_accepts_groups_and_capabilities.py` shows that permitted changes still succeed.
