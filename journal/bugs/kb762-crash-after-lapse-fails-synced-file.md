# KB762: a crash fails a file that was synced after a lapse

**Open.** Found by an independent test, run by a model. No fix was built.

**Symptom.** The watchdog spooled a page during a lapse that the session survived. The job synced the file, and a later crash still failed its descriptor and `syncfs`. A file that was still mapped gave `EIO`.

**Cause.** The watchdog adds each node whose page write-back it receives to `changed_nodes_`, and only a handover empties that set.

**Fix left to try.** Omit a page that was spooled, and at the daemon's death add the nodes whose pages are still in the spool.
The replay must then record the file as unsaved, and remove its synced mark, before it frees those pages. Otherwise a crash in between would lose a store without an error.

**Test.** `restart_fails_file_synced_after_lapse.py`, an expected failure. It is marked as a race, because a stall can let the pause end the session.
