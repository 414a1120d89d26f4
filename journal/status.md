# Status

## Targets

| Target | Latest figure |
|---|---|
| `.ci/run` in 25 minutes with empty caches, and 15 warm | **Missed:** 25.1 minutes with empty caches at 82861be, and 26.2 partly warm beside other load at f822b29 |
| `scripts/test.sh` in 12 minutes | **Missed:** clusters take about 420 s, and the serial scripts 400 s. Not measured whole |
| The handoff | **All missed; no speed work yet.** [The figures at cedc4df](cost-of-correctness-fixes.md) equal those of ca5b182, except that `medium_ratio` is 5% worse |
| Real tools | **No work**, and not measured |

## Open bugs

[The known issues](../docs/known-issues.md) has all of them. These need a decision or more work:

| Bugs | State |
|---|---|
| KB45, KB1, KB310 | Exact or `EIO` only with tracepoints. After a transfer of over 0.1 s, KB45 can briefly show old bytes; no test isolates that |
| KB222, KB193, KB3, KB4 | Closed for write-once files only. Nothing was tried for KB222's `SIGBUS` |
| KB17 | The fix is 481e82e, reverted because no whole CI run has passed with it. Its own tests pass |
| KB381, KB5, KB375, KB18, KB331 | Narrowed. KB381, KB5 and KB1 have no expected-failure test for what remains. `PR_SET_IO_FLUSHER` (KB331) has never run |
| KB395, KB396, KB397, KB389 | Found by independent tests of the latest fixes. No fix was attempted |
| KB385 to KB388 | Found by an independent test of KB327, KB333 and KB13. 6e542bd, in the history but not applied, fixes KB386 and widens KB385; it has had few tests. 7d5edae adds two tests |
| KB390 | `flush_silences_benchmark_readers.py` failed once, so **CI can fail on it**. [Two attempts showed no gain](bugs/kb390-benchmark-loses-reader.md) |
| KB11, KB342, KB343 | No fix was built. `FUSE_ALLOW_IDMAP` removes the user ID from most requests, and several modules read `st_ino` as the inode ID |

## Noticed

- KB329, KB380 and KB381 gave zeros only on Debian's kernels, so `.ci/run` cannot detect them. `scripts/test-kernels.sh` passed 52 tests at 9263e09, under emulation. Four slow scripts are untested there.
- On 6.12, `PunchedPageTest` gets `SIGBUS` (KB34), and two tests fail or hang because they assume `fuseblk`.
- No independent test has covered KB9, KB64, KB328, KB334, EROFS images, hidden callers, or two mounts that rename one name.
- KB335 widens revokes without a Spin model. The simulator's random workload lacks KB337's late closes. KB170's refusal of a commit was not built; its journal file says why.
- Without `CAP_SYS_RESOURCE`, the script of KB331 checks only the refusal. The io_uring tests take their expected result from the product's probe.
- A daemon without `CAP_SYS_PTRACE` admits reads that it cannot inspect. Refusing them would close a part of KB13, but gives plain reads `EBUSY`.
- **Some tests fail on a slow machine.** With up to half of the CPU time stolen by the host, `directory_listings_exceed_memory_limit.py` exceeded 180 s (74 s otherwise). Beside 8,000 other threads, `DescriptorLimitTest` exceeded 60 s (21 s otherwise), probably because the reader barrier scans all threads (KB345).
- Two cases of `ClusterCheckTest` ended inconclusive, without a read through an earlier descriptor, so the workloads now run twice as long, with the same limit on an outage. **That count has fallen, unexplained:** 41 and 63 at 82861be, and 11 to 24 now, for similar numbers of operations.
- After `SIGTERM`, the test runner leaves the daemons of running clusters behind, which exhaust the fanotify groups of the next run.
- A watchdog now has 22 MiB, which makes it a likelier victim of the out-of-memory killer outside systemd.

## Next steps

1. Run the whole `.ci/run`. The last whole run, at f822b29, has the same `src/`; it failed on KB390 and on the fixtures' block counts, which are corrected. Apply 481e82e again. Fix KB397, KB395 and KB396, and have the untested fixes tested independently.
2. The main job: subscriptions, bytes in flight and racks; the page cache for small reads and passthrough writes. Both can build on `is_sealed`.
3. ID-mapped mounts. Split `SizeSynchronizer`, and make the capability state of `CachedInode` private. Shorten the changelog.
4. [CI time](ci-time.md): the serial scripts, and `pin_limit_ends_session`, which is the longest of the others.
