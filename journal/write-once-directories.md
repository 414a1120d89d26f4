# Write-once directories

A frozen machine cannot invalidate its pages (KB3, KB4, KB146, KB222), so the shard must keep the bytes from changing. [The protocol](../docs/protocol/write-once.md) has the rules.

| Option for the reader's wait | Result |
|---|---|
| The creator delays its revoke | Not built: its own rename would queue behind the reader, and deadlock |
| The reader polls | Not built: it adds latency, and a log entry for each poll |
| The inode has a state, and readers wait outside the ticket order | Built. It costs one message for each last close, and one request for each reopening |

**A fault that the scenario tests missed.** Four of the first 60 simulator seeds failed. After a `chmod`, `LogHolders` gave the shared bits to every session that might have had an unlogged grant,
and the next reply reported them. That reader's open sealed nothing, and its read either hung or saw an empty file. `LogHolders` now skips the sessions that cannot read the file.

**Evidence.** `models/write_protection.pml` has 5,821 states. Of 25 seeds, 25 detect `write-sealed-file` and 18 detect `seal-open-file`. `frozen_machine_serves_sealed_file.py` stops a real daemon and its watchdog.

The effect on the handoff's time was not measured.
