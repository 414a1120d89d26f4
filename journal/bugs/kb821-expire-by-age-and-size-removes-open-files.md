# KB821: `expire --older-than --max-size` removed open files

**Found by** an independent test, run by a model. An open image and a running job's output were removed. The job's later `write`, `fsync` and `close` succeeded.

**Cause.** Only collected [uses](../../docs/protocol/uses.md) protect an open file, and `--older-than` turned the collection off.

**Fix.** `--max-size` always collects the uses. With `--older-than`, only a use since the command's start counts, and each collection is such a use of the open files.
The order of the other files stays that of their changes. The check before each removal, and the restore after it, apply too.

| Rejected option | Reason |
|---|---|
| Refuse the combination | The manual permits it |
| Count all reads with `--max-size` | `--older-than` promises that reads do not count |
| Skip the open files at the removal only | Their bytes would count as freed, and the directory would stay above the size |

**Cost.** The combination now waits for every mount, as `--unused-for` does. An open file stays even if it is older than `--older-than`.
The start is read from the command's clock, as before, so a clock that is ahead of the servers' weakens the protection.

**Test.** `expire_by_age_and_size_removes_open_file.py`.
