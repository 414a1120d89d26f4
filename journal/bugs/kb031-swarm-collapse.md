# KB31: a simulated swarm collapses with a read-ahead of 64 MiB

**Found by** the [fan-out measurements](../fan-out-rate.md). No read failed. One run each, at commit 3a5b7d9:

```sh
peer_benchmark --readers 500 --data-servers 16 --size 400000000 --link-rate 37500000 --read-ahead SIZE
```

| Read-ahead | p99, in link times | Refusals |
|---|---|---|
| 16 MiB | 1.39 | 880 |
| 64 MiB | 8.91 | 85,301 |

**Cause.** Not isolated. Each chunk of the read-ahead was requested from a peer before that had it, so the queues grew with the read-ahead.

**Fix.** The [swarm scheduler](../swarm-scheduler.md) bounds the bytes in flight separately. The run with 64 MiB now takes 1.12, with 2,962 refusals. It needs several minutes, so no test repeats it.
