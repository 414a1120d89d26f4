# KB598: `policy get` omits a retention that was passed down

An independent test, run by a model, moved a tree below a retention. A mount that had cached a subdirectory still printed no retention for it after 15 s.
The scan changes the policy without a revoke, and the command read the cached attributes.

It now asks the shard, which costs one round trip. A revoke for each scanned directory was rejected, because a paused client would stall the scan.
`tests/reproductions/policy_get_misses_passed_retention.py` shows it.
