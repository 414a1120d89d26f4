# KB750 to KB752: faults in the fixes of KB720, KB725 and KB726

**Found by** an independent test of those fixes, run by a model. KB750 and KB751 were regressions.

| ID | Effect | Cause | State | Test |
|---|---|---|---|---|
| KB750 | An open file that `trash purge` had taken stopped the early purge of a later shortage | Every purged open file counted as freed | **Fixed.** A shard forgets them at the first request of a shortage, which is one after 5 minutes without any. A first version counted only the early purge's file entries, and missed open files in trees | `open_purged_file_disables_early_purge.py` |
| KB751 | A directory's restore omits files that their creator removed by name, although another mount had listed them. It prints their count, and they stay in the trash | A mount knows only its own listings | **Open.** KB720's fix stays, because a revived journal silently undoes a commit | `restore_omits_files_listed_on_other_mount.py`, an expected failure |
| KB752 | `expire --no-trash={}` removed for good | CLI11 takes `{}` for an empty value | **Fixed.** It exits with 2, like an empty value | `braces_flag_value_skips_trash.py` |

**Left to try.** KB751: let the shard record that another session has listed or read the file. That is no small change: a listing is not logged, so it would need a log entry or would be lost with the leader.
It would also widen KB568, because any `ls` in the cluster during a transaction would make a restore revive the journal. No attempt was made.

The same test found that a change had inverted the verdict of `status_is_healthy_during_replay.py`. That is corrected.
