# KB137: a data server that was added again listened on its old address

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A name was removed and added with another address. The server listened on the address in `cluster.toml`, and stayed `down`.

**Cause.** A data server asked for the topology only if the file lacked its name.

**Fix.** It always asks once. If the topology has another address, it also listens there if it can, and logs both.
Listening only there was tried first, and broke servers behind a proxy, as in `LateFillTest`. Asking only a server's copy of the topology
failed once, probably because that copy lags by up to 250 ms; the root shard's leader is asked too.

**Cost.** A start takes up to 3 s longer while the root shard is unreachable. If no metadata server answers then, the file's address is still used until the next start.

**Test.** `added_data_server_listens_on_old_address.py`.
