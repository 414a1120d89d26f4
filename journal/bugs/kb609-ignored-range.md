# KB609: an ignored `Range` made intact packs look damaged

**Found by** an independent test, run by a model, with a store that answers a ranged GET with 200. Status 408 was also not repeated.

**Cause.** The whole object was taken for the range.

**Fix.** Without status 206, the range is cut from the body. A refusal would have been cheaper for such a store, but leaves its backups unusable. 408 counts as transient.

**Test.** `ignored_range_reports_damaged_pack.py`, also with `CASE=408`.
