# KB826: `recover` turns restored lost chunks into zeros

**Found by** an independent test, run by a model.

**Cause.** The restore noticed a lost chunk only by a change of the file's incomplete ranges. If the saved ranges already covered it, the hole was synced, and `recover` accepted it without `--accept-zeros`.

**Fix.** The restore records each lost chunk directly.

**Test.** `recover_turns_restored_lost_chunks_into_zeros.py`.
