# KB636: a failed restore hangs on full data servers

**Found by** an independent test, run by a model.

**Symptom.** `backup restore` had failed with `ENOSPC`, but printed nothing and did not exit. Once space was freed, it exited with 1.

**Cause.** The command shut its client down before it returned the error, and a shutdown waits for the buffered writes. Unreachable data servers have the same effect.

**Fix.** After 10 s of that shutdown, the command ends its sessions without a flush, whatever the error was. That leaves what a killed restore leaves, which the repeated command replaces.
Ending them at once would leave incomplete files after errors that do not prevent a flush, such as a damaged pack. `expire`, the other command with a client, writes no data.

**Cost.** The error comes 10 s late.

**Test.** `restore_hangs_on_full_servers.py`.
