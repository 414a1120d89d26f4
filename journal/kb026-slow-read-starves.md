# KB26: a read beside a busy writer never returned

Found by reading the code, and reproduced by an independent test, run by a model. With fetches of 1.5 s and another mount that kept
overwriting the file, a read had not returned after 20 s.

**Cause.** A revoke waits only 1 s for a read. The late bytes were discarded, and the next attempt met the next revoke.

**Fix.** From a read's third attempt on, a revoke waits for it for up to 30 s, and reports that as progress.

**Cost.** The writer waits for that fetch. A read whose every fetch takes over 30 s can still starve.

**Failed attempt.** The first version let the revoke proceed as soon as that read had its bytes. In 7 of 48 runs a second read followed
and starved, probably because the reply to the page cache had not been admitted yet. The revoke now waits 250 ms more, and then as for any other operation.

**Rejected.** Caching the late bytes by their digest helps only if the writer leaves that chunk unchanged.

**Tests.** `slow_fetch_starves_reader.py`, `SlowFetchTest`.
