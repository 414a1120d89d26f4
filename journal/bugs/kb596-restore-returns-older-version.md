# KB596: `trash restore` returns an older version

An independent test, run by a model, let a cross-shard rename wait for a paused writer while another rename replaced the same name. The restore then returned the older of the two replaced files.
A trash name has the time of the request's arrival, and versions sort by it.

The plan now makes the name later than the newest version of that name, which it reads under the entry's lock. Taking the time again after the wait was rejected: two leaders' clocks can differ.
The cost is one range read in place of one point read. `tests/reproductions/restore_returns_older_version.py` shows it.
