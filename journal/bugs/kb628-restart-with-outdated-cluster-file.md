# KB628: a restarted daemon has the cluster file of the mount's start

Found by a review of the code, and shown by an independent test, run by a model. After all metadata servers had been replaced and `cluster.toml` updated, one crash made every call wait without a limit.

The supervisor read the file once. Each daemon that follows a crash now reads it again, with the credentials ([KB555](kb555-restart-with-superseded-certificate.md)).
It keeps the old values if the file is unreadable or names another cluster, or if it [blocks](kb712-reload-waits-for-own-mount.md).

Keeping the last topology in the `RestartState` would also cover a machine whose file was not updated. It was not built, because a takeover and a new mount need the updated file in any case.

`restart_uses_outdated_cluster_file.py` shows it.
