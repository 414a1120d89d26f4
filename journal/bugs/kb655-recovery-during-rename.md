# KB655: a clone and a directory's rename published recovered files

**Found by** an independent test, run by a model. The daemon was paused past its lease during the call's flush, and the operator recovered the files. Both commands exited with 0, and every file was empty.

**Cause.** The rename of a directory asked only whether a file is still incomplete. The clone relied on that rename alone.

**Fix.** The rename also fails for a file below it that has lost writes during the call. The clone first saves its tree by a rename away and back, and then compares each file's size and time with its original, so an earlier loss is found too.
An `fsync` of each file would have cost a round trip for each, and `syncfs` would have failed for other jobs' losses.

**Cost.** Two renames for each clone, and an `lstat` for each file.

**Test.** `clone_publishes_recovered_files.py`, also with `CASE=rename`.
