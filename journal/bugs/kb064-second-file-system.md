# KB64: an empty metadata server formed a second file system

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A cluster had grown from one metadata server to three. The first lost its disk and restarted with the original `cluster.toml`.
New mounts saw an empty tree and saved files in it, and a running mount lost its session.

**Cause.** The server asked only the servers of its file, found "all" of them empty, and formed a root shard.

**Fix.** The data servers outlive that disk, so they are asked twice:

1. A server without a topology also asks the metadata servers that its data servers know. It then finds the running cluster and rejoins.
2. If none of those answers, it still forms a group, because a restore needs that. But a shard that has had no session and no restore opens
   none while half of the answering data servers are bound to another file system, and the root shard needs at least one answer. Such a shard
   also ends no session: it answers renewals with `kNotLeader`.

A one-time flag for the first start was rejected, because it breaks every documented way to start a cluster and can be left in a unit file.
Refusing to form whenever a data server is bound was rejected, because that is also the state before a restore.

**Cost.** The first mount of a new file system waits for a data server. A start without a topology takes up to 2 s longer if hosts drop packets.

**Limits.** In case 2 the operator must empty that server again; its log says so. A second independent test also emptied the only data server
of the file (`empty_machine_forms_second_file_system.py`), so the shard now also refuses while a leader of another incarnation sends it heartbeats.
That data server may be bound to the wrong file system by then, and must be emptied again too. If the other metadata servers are down as well, nothing shows that a file system exists.

**The creation token.** In that last case, the started servers have the same files, the same empty disks and the same messages as at the cluster's
first start. No rule of theirs can tell the two apart; only a fact from outside can. The first session of a root shard now needs an empty file in the
state directory of a running metadata server.

| Option | Verdict |
|---|---|
| Refuse to form the group without the token | A restore needs a group, so it would need a second way in |
| Record in the group whether it was formed with a token | An operator who forgot the token would have to erase every metadata server |
| An administrator's command that creates the file system | Breaks every script that runs `init` and starts the servers from its directory |
| Ask the metadata servers at the first session (chosen) | A restore already bypasses that guard, and a forgotten token takes one `touch` |

A server takes the token from beside `cluster.toml` only if it can remove it there. Provisioning that copies the token again for each machine defeats it.
The emptied servers still form a group, which serves nobody, and rejoin the real one once they are emptied again.

**Tests.** `empty_server_forms_second_file_system.py`, `outdated_file_forms_second_file_system.py` and `OutdatedFileTest.*`.
