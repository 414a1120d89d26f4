# KB727: `trash restore DIR` restores only a journal

An independent test, run by a model, repeated the restore of a directory that had an SQLite database. The second run returned the last journal, and two of three committed rows remained.
An `rm` that was over an hour older than the last commit had the same effect, and its file did not return.
The fix of [KB568](kb568-restore-revives-journals.md) let temporary files set the period, and selected them if that period had nothing else.

Without `--within`, a temporary file now sets neither the period nor the remover, and never returns with a directory; see [KB720](kb720-restore-revives-journal-of-threaded-remover.md).
If the trash has only such files, the command fails and says so. The cost: a file that a program has created and removed by name needs its own `PATH`, or `--within`.

`tests/reproductions/restore_of_directory_revives_only_journal.py` shows the bug, also with `CASE=old`.
