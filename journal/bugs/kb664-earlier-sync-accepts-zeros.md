# KB664: a sync of the still empty file let a recovery accept zeros

**Found by** an independent test, run by a model. A directory's `fsync` covered an empty output. Its writer then set the size, wrote and died, and `capfs recover` left 65,536 zeros.

**Cause.** Only a truncation to 0 cleared `is_synced`.

**Fix.** [KB560's rule](kb560-recovery-leaves-zeros.md) covers the open file. Each extension by a hole also clears `is_synced`, which covers a file that was closed meanwhile.

**Test.** `earlier_sync_makes_recover_keep_zeros.py` with its two variants.
