# The time of CI

**Problem.** `.ci/run` took 42 to 50 minutes on 32 cores. Its phases ran in series, and most tests of real clusters only wait.

| Change | Effect |
|---|---|
| One scheduler for tests, scripts, sanitizer builds and lint, with five eighths of the cores reserved for real clusters | 25.1 minutes with empty caches, at 82861be |
| ccache with paths relative to the checkout | A second checkout compiles only what differs |
| clang-tidy 22 in place of 19. It does not match declarations of system headers | 16.4 to 7.5 s and 19.3 to 9.7 s for two sources; 55 CPU-minutes for all |
| Skipping a source whose inputs have passed clang-tidy before | Only changed sources cost time on a warm machine |

## Not taken

- **Fewer clang-tidy checks.** Its profile is flat: no check has a tenth of the time.
- **The object file as the key of the lint cache.** It does not change with comments or with unused inline functions, which clang-tidy checks.
- **Precompiled headers.** Not built. Clang stores absolute paths in them, so an entry that ccache shares between checkouts names the files of another one.
  Keeping them out of the cache would give up the shared objects, which gain more after the first build.
- **Running the `# Serial` scripts beside others.** They measure the invalidation against a lease on otherwise idle cores. They take about 400 s, and are the largest item that is left.

## Eight cores

**Problem.** CI got 8 cores and 32 GiB, with a limit of 90 minutes. The runner would have run 5 clusters at once and all phases in series, for an estimated 135 minutes.

| Work | CPU-minutes |
|---|--:|
| The release build | 102 |
| Real clusters, from a run beside other load | 180 |
| Simulated tests and models of the release build | 24 |

clang-tidy took 12 minutes, and the scripts that run alone take about 10, with mostly idle cores.

| Change | Effect |
|---|---|
| Sanitizer builds compile up to 12 sources at once, grouped so that their file-local names do not collide | About 200 units instead of 917 for ASan. Their time was not measured alone |
| 10 clusters at once | That phase takes 27 minutes |
| Builds and lint run in a cgroup with `cpu.idle`, beside every other job | They use the idle time of the clusters and of the serial scripts. `nice` does not work across scheduling groups |
| Each job has its own session | Busy threads of one test no longer starve the script of another |
| Six loads are skipped below 12 to 16 cores | They stay unchanged for larger machines. See below |
| Below 16 cores, ASan omits the label `load` and the seeds on several shards | About 6 minutes. They passed with ASan at e6c7fbd5, and the release build still runs them |
| `syncfs_of_many_files_evicts_client.py` runs alone | Its set-up missed its 100 s twice beside other clusters |

| Skipped load | On 8 cores |
|---|---|
| `data_server_overload_does_not_end`, `deferred_handshakes_evict_clients` | Not tried: by their own comments, they need 12 and 9 cores |
| The two `*_outage_outlasts_its_cause` | They need about 8. The data servers' failed beside other load, with lapsed leases of its clients |
| `expire_removes_files_in_use` with `TRIGGER=load` | It passed, with 17 CPU-minutes and 780 of its 900 s |
| `pin_limit_ends_session` | It passed, but three of its four jobs timed out, so it may never have reached its limit |

**Not taken.** A precompiled header saved 2 to 3 s of 9 to 17 for each source. `-O1` saved nothing, and `-O0` a quarter.

A first run with 12 clusters, at load averages of 45 to 400, failed 9 of 1,354 tests. One was [KB759](bugs/kb759-link-fails-beside-rename-onto-placeholder.md), and one [KB765](bugs/kb765-starved-open-of-replaced-file-gets-estale.md).
Three had inherited an ignored `SIGINT`, which the runner now resets. Four exceeded a time limit, among them `read_of_replaced_chunk_waits_for_dead_server`, with a read of 21.8 s.

**Result.** The whole run of e6c7fbd5 took 71 minutes, with a cached release build and about a third of the ASan build cached. 5,128 jobs passed, and only the set-up of the `syncfs` script failed.
The serial scripts then had an idle clang-tidy beside them, as they do now. The overlap with them, the shorter ASan selection and the skip of `pin_limit_ends_session` came after that run.
With them, a run of 1addd0f2 with empty caches took **53 minutes** on another machine with 8 cores, where 77 had been estimated.
One [cluster check](bugs/cluster-check-is-inconclusive-under-load.md) failed in it, so 8 clusters now run at once instead of 10.
f5cce8c1 then took 63 minutes on the first machine with a cached release build, including the 10 minutes of [a test that hung](bugs/kb768-stop-deadlocks-with-waiting-work.md). Its 5,315 other jobs passed.
