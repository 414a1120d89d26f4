# KB654: a backup marks a synced mapped file as incomplete

**Open.** No fix was built; the options below are from reading the code.

**Symptom.** A job has loaded from a writable mapping of a file and has called `fsync`. The file is restored with `EIO`, although the job has stored nothing.

**Cause.** A mapped page can change without a request, so it stays in the write intent. The export shows each intent as incomplete, and only the writer's kernel knows whether a page is dirty.

| Option | Result |
|---|---|
| Ignore the intent of a synced file | A store after the `fsync` would be missing without an error |
| Revoke each writer before the export | The next load renews the intent, and the backup would wait for every flush and every dead worker |
| Ask the holder after the export to write its pages back, and drop the ranges if the file still has the exported `data_version` | Exact for a file that is idle meanwhile. The command has no session, so it needs a new request to the shard and a new query to the holder, with a timeout. This is the option to try |

**Workaround.** `capfs recover`, or map the file read-only.

**Test.** `backup_marks_synced_mapped_file_incomplete.py`, an expected failure.
