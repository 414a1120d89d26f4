# KB574: a repeated restore succeeded without the files

**Found by** an independent test, run by a model. A restore was interrupted while it published its entries, and the operator removed them. The repeated command exited with 0, and 22 of 200 were missing.

**Cause.** The marker `complete` skipped the build, and the command published whatever was left.

**Fix.** A run that finds the marker compares the whole backup with the staging tree and the destination: names, types, link targets, sizes and modification times. After a difference it removes the marker and starts as a first run does,
which refuses an existing destination. Comparing only the top level would have missed an interrupted `rm -r` and a name that was created again.

**Cost.** One lookup for each entry, only after an interruption during the publication.

**Test.** `repeated_restore_reports_success_without_files.py`.
