# KB563: an early purge ignores other shards and backups

An independent test, run by a model, found that an early purge took a tree with 30 days left from one shard, while another had entries with one hour left. During a backup it took everything and freed nothing.
Each leader purged its own next entries, and none looked at holds or at a paused collection.

| Option | Result |
|---|---|
| The root shard publishes a cutoff time, and raises it gradually | Without sizes, it overshoots as the doubling did. Not built |
| Each leader merges all shards' lists and purges its own part | The leaders see different lists once one has begun. Not built |
| The root shard's leader merges the lists, and names the entries | Chosen, with [KB561](kb561-low-space-purges-whole-trash.md) |

A hold, a pause or an unanswered shard restarts the minute. An entry whose purge would free nothing is skipped, and a tree is surveyed again before its claim.
A file on another shard than its entry is assumed to have no clone, so its purge can free less than estimated.

`tests/reproductions/early_purge_ignores_other_shards.py` shows it, with `CASE=default` and `TRIGGER=backup`.
