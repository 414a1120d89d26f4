# Subtree certificates and revocation

## Problem

All workers shared one certificate that reached every file, and only a new authority could exclude it. A request names inodes by
number, the numbers are consecutive, and a directory's ancestors are on other shards. So a check of paths in the client protects nothing,
and no shard knows by itself whether an inode is below `/teams/a`.

## Subtrees

Only the chosen option was built.

| Option | Why not |
|---|---|
| A tag in each inode, as in XFS projects | Issuing a certificate would rewrite the tree, a rename between tags must fail with `EXDEV`, and subtrees cannot nest |
| A signed handle for each inode that a lookup returns | A directory that is moved out stays accessible for good, with all later files. The shards would need a common secret |
| A table of each file's parent directories | One more write for each create and link, for all clients, and changes in every transaction |
| **Walk a directory's ancestors; let the client name a file's entry** | Chosen. An unrestricted certificate costs one comparison for each message, and the state machine only returns refusals |

The leader checks before it proposes, because the walk reads other shards and `apply()` must be deterministic. A refused operation is replaced
by its error, so that the stream keeps its sequence. Directories that were found inside are cached for 1 s, and inherit the expiry of the cached
ancestor that ended the walk. That second is the bound on access after a move. Refusals are not cached.

A file has no parent, so it is allowed if the session has pinned it, or if the request has a `LinkHint` that the leader can verify. A failed
hint gives `ESTALE`, on which the kernel repeats the path walk, and the lookup gives a new hint. A pin does not allow `link`, since that would
turn an open descriptor into permanent access.

Three cases did not fit at first:

- **A stream can be ahead of the state.** A `chmod` may follow a create that is not applied yet, and its inode then seems not to exist. The
  leader waits for the session's earlier requests before it refuses with `ESTALE`.
- **Batched creates cannot be retried**, and a walk fails while an ancestor's shard elects a leader. They need `kCreate`, which an
  authorized request has obtained, so they are not walked. The same holds for commits and `kWrite`.
- **Peer transfer leaked digests.** A swarm's ID derives from the inode number, and members send each other the digests that they want. So a
  restricted worker could have joined any swarm and then read the chunks. The tracker now keys swarms by subtree too.

The cost was below the noise. Extracting 901 files and directories on three shards took 4.4 to 5.1 s with a subtree certificate and 4.6 to 5.2 s
without (three alternating runs, load average 102). `capfs check run` on two subtree mounts, one with `--max-cached-inodes 5`, passed with
160,081 operations.

`get_request_access()` is a switch without a default, so that a new operation does not compile until it is classified.

## Revocation

| Option | Why not |
|---|---|
| A revocation file on each machine | A machine that misses the copy accepts the key, and nothing reports it |
| Short-lived certificates only | The authority's key must be online, and a leak lasts until the expiry |
| Entries in the cluster map | The other shards do not follow that map, and each data server failure would resend the whole list |
| **A list in each shard's log, and a copy on each other disk** | Chosen |

An entry is a name and a minimum serial number, and serial numbers are issue times. So the authority needs no database, one entry covers
every earlier renewal, and lists merge by maximum: an old disk or a restored backup can lack a revocation, but cannot undo one elsewhere.
Followers wait in a call for up to 10 s and receive only new entries, which is 1,000 calls a second for 10,000 workers.

The check is in `RpcEndpoint`, not in the TLS handshake. It therefore runs in the simulator, covers every method, and can tell the holder
why it is refused. Sessions are not ended at once, since the holder may serve its caches until its lease ends (I7).

A connection that was admitted earlier is closed with no error reply. Its process may already have the renewed certificate, and an error
would have reached an application as `EACCES` in the middle of a routine renewal.

## Chunk IDs

Any worker could store a chunk under another session's next ID. The digest kept wrong bytes from readers, but the owner's upload failed. A
signed session token would need a secret on all servers. Instead a data server asks the shard once for each session, and caches the answer. The
cost is one round trip before a session's first chunk on each server.

## Floods

With one limit on connections, a flood from one host locked out all others. A limit for each host would break workers behind one address,
so a full listener displaces a connection of the host that has the most.

One process opened 10,000 TLS connections at once to a data server, and repeated each until a call succeeded. The load average was between 72
and 222 on 32 cores, and the host's OpenSSL configuration prefers P-384 (1,040 key exchanges a second, against 22,380 for X25519).

| Server | Time | Repeated connections | Server CPU | Peak memory |
|---|---:|---:|---:|---:|
| All cores, three runs | 6.3 to 8.0 s | 298 to 2,635 | 44 to 52 s | 151 to 181 MiB |
| Two cores | not finished after 70 s | | 141 s | 121 MiB |
| Two cores, shedding | 31.3 s | 35,423 | 57 s | 137 MiB |
| Two cores, [handshake threads](connection-storms.md) | 17.2 s | 0 | 34 s | 499 MiB |
| One core, handshake threads | not finished after 70 s | | 70 s | 375 MiB |
| One core, handshake threads, shedding in their queue | 34.7 s | 25,191 | 35 s | 241 MiB |

We had expected the accept backlog to pace the handshakes. It did, but 4,096 queued handshakes took longer than the clients' timeout of 5 s, so
the server worked only on connections that were about to be closed. Shedding closes one whose first bytes have waited too long, which
`TCP_INFO` reveals. The handshake threads and a client timeout of 20 s then moved the queue behind that check, and only raised the load at which
it collapsed. The check is now at the end of their queue, with a limit of 5 s.

We did not fix the key exchange to X25519: that is OpenSSL's default anyway, so it would only override an operator's policy.
