# KB348: another mount could overwrite a running program

**Cause.** Only the mount that ran the program knew of it. A write from another mount revoked its pages, and the next page fault loaded the new code.

**Fix.** The holder refuses a revoke for a write, and the writer gets `ETXTBSY`. A writable open of an executable file asks for the exclusive bits, because a linker replaces its output only if `open` fails.

| Option for a revoke that is not for a write, such as that of a `chmod` | Result |
|---|---|
| The holder asks for the shared bits again before it acknowledges | Built first. A write that was already queued ran before that request |
| The acknowledgement leaves the bit `kExecute`, which conflicts only with a write | Built. It needs no additional message |

**Cost.** A refused write takes 0.1 s, in which the kernel can close the handle of a program that has just exited.

**Limit.** The protection ends with the holder's session.

**Tests.** `program_of_another_mount_is_overwritten.py`, `RunningProgramTest`, `ProgramModel`. 8 of 25 simulator seeds detect `forget-running-program`.
One of 800 seeds first failed through a fault of the new checker: it dated the end of a session at its last step, but a holder can go in the first.
A model without the refusal has no safety violation, because the shard then repeats its revoke for ever.
