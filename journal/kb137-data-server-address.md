# KB137: a data server that was added again listened on its old address

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A name was removed and added with another address. The server listened on the address in `cluster.toml`, and stayed `down`.

**Cause.** A data server asked for the topology only if the file lacked its name.

**Fix.** It always asks once, and prefers the topology's address.

**Cost.** A start takes up to 2 s longer while the root shard is unreachable. If no metadata server answers then, the file's address is still used until the next start.

**Test.** `added_data_server_listens_on_old_address.py`.
