# KB62: the scrub ignored the slot tables

Found by an independent test of the data servers, run by a model. One damaged slot byte on each server in turn stayed unnoticed,
and the next start deleted all three intact records.

**Cause.** Reads use the index in memory. Only a start read the table.

**Fix.** The scrub compares each stored slot with the index, and appends the chunk again if they differ. Each pass also verifies
both identity files. Deletions now visit segments round-robin, so that a table that takes no tombstone starves no other segment.

**Cost.** One more small read for each scrubbed chunk.

**Tests.** `scrub_ignores_slot_table.py`, `ScrubTest.ScrubbingRepairsSlotsAndIdentityFiles`.
