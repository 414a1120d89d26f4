# KB397: a truncation on full servers blocks the writer's reads (open)

**Found by** an independent test, run by a model.

**Symptom.** After another mount's truncation or removal, the writer's own reads block for at least 40 s, also of synced bytes.

**Likely cause.** `report_blocked_flush`, from the fix of KB335, suspends all bits of the file.

**Not fixed.** None was attempted.

**Test.** `truncation_on_full_servers_blocks_writer_reads.py`, an expected failure.
