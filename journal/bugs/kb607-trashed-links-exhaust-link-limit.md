# KB607: links in the trash give `EMLINK`

**Found by** an independent test, run by a model.

**Symptom.** After 65,000 pairs of `link` and `unlink` under a retention, a file with one name could not be linked.

**Cause.** The limit was compared with `link_count()`, which includes the trash.

**Fix.** Commands of format 7 compare `count_visible_links()`.

**Left.** Links inside a tree that `capfs remove` took count until the purge, as they do in `st_nlink`. A restore may exceed the limit.

**Test.** `trashed_links_exhaust_link_limit.py`.
