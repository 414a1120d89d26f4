# KB99: `--wait` reported success while a shard had no leader

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** `set-shards --replicas N --wait` printed "No change is in progress" although a shard without a leader had not gained its replica.

**Cause:** Missing voters were counted only if the survey found a leader.

**Fix:** A shard without a leader counts as unfinished, and is named as an obstacle.

**Cost:** `--wait` and `progress` also wait for a shard whose outage is unrelated to the change, because its members are unknown.

**Test:** `wait_ends_while_shard_has_no_leader.py`.
