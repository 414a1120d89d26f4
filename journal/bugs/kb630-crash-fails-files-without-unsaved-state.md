# KB630: a crash fails files that had nothing unsaved

Found by an independent test, run by a model, in three cases.

| Case | Cause | Fix |
|---|---|---|
| A file was created and not yet written. After the crash, `write` and `close` succeeded, and every read gave `EIO` | A create logs an intent for the whole file, but only a write added an `UnsavedFileRecord` | An intent without a mapping counts as an unsaved write, so the descriptor reports the loss |
| A descriptor had released its lock, while another one of the mount had a lock on the file | `may_have_lock` was cleared only when the file had no lock | It follows the lock owners of each handle |
| A loop-mounted image was extended on the same mount | The recorded version was outdated | See [KB631](kb631-image-versions-across-restarts.md) |

Declaring the empty new file as synced would have let its job continue. That was rejected, because the same record serves a mount that ends, whose job never writes its output.

`restart_fails_files_without_unsaved_state.py` shows all three.
