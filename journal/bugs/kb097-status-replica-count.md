# KB97: `status` printed the replica count of `cluster.toml`

Found by an independent test of the operator's tools, run by a model. After an edit of `data_replica_count` from 1 to 3, it
claimed three replicas.

**Cause.** The count came from the file, although existing copysets keep their size. `df` divided by it too, and a lower value
would have given new copysets fewer members.

**Fix.** All three use the smallest copyset of the cluster map; new copysets use the larger of the two values.

**Cost.** None.

**Tests.** `status_reports_replica_count_of_the_file.py`.
