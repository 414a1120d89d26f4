# KB765: a starved `open` of a replaced file gets `ESTALE`

**Open.** `KernelRaceTest.NameNeverResolvesToReplacedFile/Remote` failed once with `ESTALE`, at a load average of 80 on 8 cores.

**Cause, read from the code and not reproduced.** A client keeps a replaced inode for `kPinGracePeriod`, 2 s, so that an `open` can follow its lookup. A later `open` gets `ESTALE`, with which the kernel repeats the path walk once.
The test's readers are `SCHED_IDLE`, and its writer replaces the file all the time, so two delays of over 2 s in one call fail it.
In that run, all tests shared one scheduling group, and those readers competed with the busy threads of eleven other tests. Each test [now has its own](../ci-time.md#eight-cores).

**Fix to try.** Keep the pin of a lookup by a thread that `NodeTable::is_retrying` names, until that thread's `open` or the kernel's `FORGET`.
No test shows the bug reliably, because it needs two long delays inside one system call.
