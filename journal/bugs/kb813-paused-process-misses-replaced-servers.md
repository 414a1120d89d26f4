# KB813: a process that was paused while the metadata servers were replaced never recovered

**Found by** an independent test, run by a model.

**Symptom.** A mount or a data server was paused from `server add` until the last old metadata server had stopped. The mount's reads then waited for ever, and the data server stayed `recovering`.

**Cause.** Both asked only the metadata servers of the topology in their memory.

**Fix.** After failed polls, and while no metadata server is connected, they ask one random data server for its metadata servers, and poll the unknown ones. The topology's incarnation excludes another file system.

**Cost.** During an outage of all metadata servers, each client pings a data server about every two seconds, and each data server one per second.

**Limits.** No process reads its `cluster.toml` again, so one that has also missed the replacement of every data server needs a restart. So does a paused metadata server without replicas.

**Tests.** `paused_process_misses_replaced_metadata_servers.py` and `ReplacedServersTest.*`.
