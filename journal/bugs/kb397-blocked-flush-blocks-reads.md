# KB397: a truncation on full servers blocks the writer's reads

**Found by** an independent test, run by a model.

**Symptom.** After another mount's truncation or removal, the writer's own reads block for at least 40 s, also of synced bytes.

**Likely cause.** `report_blocked_flush`, from the fix of KB335, suspends all bits of the file.

| Option | Result |
|---|---|
| Serve direct reads under the suspended bits | The data cannot change, but the size synchronization of the kernel's node waits for the end of the revoke. Not built |
| **Fail the read with `ENOSPC`**, as on every other mount | Chosen. It fails only just after a failed attempt of the flush, so not once space has returned |

**Test.** `truncation_on_full_servers_blocks_writer_reads.py`.
