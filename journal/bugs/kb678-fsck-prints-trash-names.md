# KB678: `fsck` prints paths that do not exist for files in the trash

Found by an independent test, run by a model. After a restore of the metadata, the operator removed the files that `fsck` reported. Some paths did not exist, and the cluster stayed degraded.

`fsck` printed the internal names of trash entries as path components. A removal under a retention also only moves the damaged file to the trash.

Such a link is now printed as `removed_file="/job/output" trash_entry="/job"`, with the command that deletes it. Printing the former path as `path=` was rejected:
that path may name an intact file by now, which an operator's script would remove.

Test: `fsck_reports_unusable_trash_path.py`.
