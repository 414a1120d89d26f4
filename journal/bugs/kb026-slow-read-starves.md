# KB26: a read beside a busy writer never returned

Found by reading the code, and reproduced by an independent test, run by a model. With fetches of 1.5 s and another mount that kept
overwriting the file, a read had not returned after 20 s.

**Cause.** A revoke waits only 1 s for a read. The late bytes were discarded, and the next attempt met the next revoke.

**Fix.** After a read's bytes have come too late twice in a row, a revoke waits for it for up to 30 s, and reports that as progress.

**Cost.** The writer waits for that fetch. A read whose every fetch takes over 30 s can still starve.

**Failed attempt.** The first version let the revoke proceed as soon as that read had its bytes. In 8 of 49 runs a second read followed
and starved, probably because the reply to the page cache had not been admitted yet. The revoke now waits 250 ms more, and then as for any other operation.

It also counted attempts that delivered nothing, so a reader that reached no data server delayed every write by 30 s. An independent test, run by a
model, found that: `reader_without_data_servers_blocks_writer.py`.

**Rejected.** Caching the late bytes by their digest helps only if the writer leaves that chunk unchanged.

**Tests.** `slow_fetch_starves_reader.py`, `SlowFetchTest`.
