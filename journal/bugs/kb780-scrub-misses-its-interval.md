# KB780: the scrub does not finish in its interval

Found by an independent test, run by a model, from the code and the documents. The scrub promises a daily pass, and a server of the sized cluster stores 10 TB.

| Cause | Fix |
|---|---|
| The default `--scrub-rate` of 32 MiB/s covers 2.9 TB a day | 256 MiB/s, or 23 TB a day. It now counts the stored bytes, not the decoded ones |
| Each step slept 1 s and then read, so a pass took the interval plus the time of all reads | A step starts each second, and the pace follows the elapsed time |
| Chunks beyond one step's limit were not made up for | They stay due |

The rate is only a limit, so a server with little data reads no faster than before. Deriving the limit from the stored bytes was not built: it would override the operator's option.

Cost: a server with 10 TB reads and checks 110 MiB/s all day. It reads one chunk at a time, so a disk that needs over 9 ms for 1 MiB still takes longer. No run had that size.

Tests: `ScrubTest.TimeOfTheReadsDoesNotExtendThePass` and `DefaultRateCoversTenTerabytesInOneInterval`.
