# KB554: a takeover tears a large append

Found by an independent test, run by a model. One `write` of 2 MiB with `O_APPEND` returned its full size, and another mount's record lay inside those bytes, in 17 of 20 takeovers.

The kernel raises `i_size` only after the last request of a call, so the drain took `i_size == offset` as proof of a new call. But the daemon itself raises `i_size` for an `fstat`.
The drain then held a later request of the call, and the successor appended it at the new end.

| Option | Result |
|---|---|
| Trust `i_size` unless `replaced_sizes` has the offset | Not built. An `fstat` between the client's write and the reply raises the size, and the reply clears that set |
| Read the caller's registers | Not built. They do not show how much of the call is done, and a hidden caller has none |
| Execute each request that may continue an append, and ask for the inode lock | Chosen. The lock arrives between two calls, and the next request is held |

The answered call is also in the `WriteHistory`. So if a daemon ends between two requests after all, as in a crash or while the caller sleeps in a page fault, the successor requires the same end of file, and the write is short otherwise.

`takeover_tears_large_append.py` now has 783 whole records and no short one. `NodeModelTest.TakeoversAndCrashesKeepReadsAndAppendsCorrect` checks the same in the model.
