# KB441: the simulator's checker rejects a listing of two pages

**Symptom.** `capfs_simulate --seeds 1625` reports a stale listing at 0a4b0d2.

**Cause**, from the trace. The client was cut off, and apparently served the first names from a cached prefix of the listing. The call ended 2.7 s later, in a new session, with no further name,
because another client had removed the last one meanwhile. POSIX permits that: each name had its reported state at some time during the call. The checker requires one state of the whole directory.
The trace does not show the pages themselves.

**Fix.** Each page is now an operation of its own, and must equal one state of the directory for the names that it covers. A listing of one page is checked as before.
Comparing name by name was rejected, because it would no longer require a page to be atomic.

**Related.** `SeedsReachTheRareEvents` failed because none of its 500 seeds had a refused mapped page. That event occurred in 1 of 300 seeds at 9c9a912, and in 5 of 1,000 at 0a4b0d2.
The test now continues for up to 2,000 seeds, with every earlier seed and assertion. A directed scenario would be faster.
