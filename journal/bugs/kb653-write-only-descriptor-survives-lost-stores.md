# KB653: an `O_WRONLY` descriptor kept working after a crash had lost mapped stores

**Found by** an independent test, run by a model, whose record had six such calls. After `capfs recover`, that descriptor's second `fsync` succeeded.

**Cause.** The watchdog reports lost pages by kernel node, and the successor failed only that node's `O_RDWR` handles.

**Fix.** It fails every writable handle of the file, as for a lost buffered write.

**Test.** `crash_keeps_write_only_descriptor_after_lost_stores.py`.
