# KB26: a read beside a busy writer never returned

Found by reading the code, and reproduced by an independent test, run by a model. With fetches of 1.5 s and another mount that kept
overwriting the file, a read had not returned after 20 s.

**Cause.** A revoke waits only 1 s for a read. The late bytes were discarded, and the next attempt met the next revoke.

**Fix.** From a read's third attempt on, a revoke waits for it for up to 30 s, and reports that as progress.

**Cost.** The writer waits for that fetch. A read whose every fetch takes over 30 s can still starve.

**Rejected.** Caching the late bytes by their digest helps only if the writer leaves that chunk unchanged.

**Tests.** `slow_fetch_starves_reader.py`, `SlowFetchTest`.
