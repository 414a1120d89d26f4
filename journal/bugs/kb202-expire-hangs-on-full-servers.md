# KB202: `expire` hangs on full data servers

**Found by:** An independent test of the operator's tools, run by a model.

**Symptom:** With one buffered append to an old file, `expire` did not end and removed none of 59 other expired files.

**Cause:** Since the fix of KB65 most removals are transactions, which a holder's report of full servers does not fail. The removal waited for the write, and the write for the space that `expire` would free. An error also ended the whole scan.

**Fix:** Every 2 s, a waiting removal asks for the file's attributes, which needs no flush. If the file was written, it is cancelled and the file is kept. The scan continues after a file's error, and the command fails at its end.

**Cost:** Such a file delays its batch by 2 s.

**Tests:** `expire_hangs_on_full_servers.py`.
