# KB60: a write counted a copy on a member's previous disk

Found by an independent test of the data servers, run by a model. `status` reported full replication while one server lacked 24
chunks.

**Cause.** The primary kept a member's reply across that member's restart. The new process had listed the others before their
syncs ended.

**Fix.** A reply counts only from the member's current join epoch on. Otherwise the primary sends the chunk again.

**Cost.** One more transfer for each write that spans a join.

**Tests.** `write_counts_copy_on_lost_disk.py`, `HealingTest.CopyOnAPreviousDiskDoesNotCountForAWrite`.
