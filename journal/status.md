# Status

| Target | Latest figure |
|---|---|
| `.ci/run` in 25 minutes, 15 warm | **Missed:** 36 at afb625a, one run beside other load. Lint took 916 s and the ASan build 553 s on 12 cores; bc6e150 gives them idle cores (not measured). No precompiled headers yet |
| `scripts/test.sh` in 12 minutes | Not measured whole: clusters take 416 s, serial scripts 400 s |
| Handoff and tool targets | No work; as at ca5b182. `farm_handoff.py` has not run on the fixes |

Fixed, without an independent test: KB333 (longest create 0.05 s in one run; merging one file's pending ranges and one inode's revokes are not paced), KB326, KB327. In part: KB13.

## Unfinished fixes, in the history but not applied

| Commits | Subject | Missing |
|---|---|---|
| 1af81e2, 58225f8 | KB80 | Most tests; `racing_directory_exchanges_cancel_out` may hang |
| 0339d42, 4fedb1d, 18632cd | KB325, KB332 | No eviction in 7 runs, but 3 reads exceeded 120 s, unexplained |
| ef3ca4b | KB329 | Never run; needs Linux 6.12 |

## Open

All of [the known issues](../docs/known-issues.md), including KB334 (slow data server), KB340 (systemd remount), KB341 (Debian 13), KB342 (ID-mapped mounts), KB343 (32-bit `stat`), KB344 (`du`), KB345 and KB346 (slow mappings), and KB347 (slow remount).

## Next steps

1. Run the whole `.ci/run`; none has finished since the revert.
2. Finish the commits above, then the page spool, KB330, KB331, KB16 and `scripts/test-kernels.sh`.
3. Test a backup during a pending truncation. Review the changed `FullServersTest.OtherClientsFailAndWriterKeepsItsDataForManyLeases` and the simulator's new work limit.
4. `capfs doctor`, Debian 13, the units' limits and the page on containers.
