# KB561: a small shortage purges the whole trash

An independent test, run by a model, took the available space 3 MiB below 5%. All 300 entries of 1 MiB, with 7 days left, were gone within 12 s.
Each leader doubled its count of early purges each second until the reported space rose. But the data servers keep freed chunks for 5 minutes, so it did not rise.

| Option | Result |
|---|---|
| Keep the doubling, and count retained garbage as available | Still overshoots by the delay of the collection, and still ends an explicit retention. Not built |
| Never purge early | Fails writes for the sake of entries that nobody asked to keep. Not built |
| One monitor on the root shard, which purges by bytes after a minute of shortage | Chosen; also for [KB562](kb562-restart-beside-full-server-purges-trash.md) and [KB563](kb563-early-purge-ignores-other-shards.md) |

Only entries to which no `--trash-retention` applies are candidates. The entries of 0.5.0 do not record that, so none of them is one.
Heartbeats report the retained garbage, which counts as available. After a purge the minute begins again, and trees that are still being erased count as freed.

The cost: servers can fill up although the trash has data, and a burst of writes meets `ENOSPC` within the first minute. So `status` prints the trash's size and the remedy.
That size needs one walk of each removed tree, and omits the entries of 0.5.0. Links or clones that are all in the trash are never purged early.

`tests/reproductions/low_space_purges_whole_trash.py`, also with `CASE=default`, and `TrashTest.ShortageOfAMinutePurgesOnlyTheOldestEntriesWithoutARetention` show it.
The latter replaces `TrashGoesFirstWhenTheServersAreFull`, which asserted the old rule.
