# KB31: a simulated swarm collapses with a read-ahead of 64 MiB

**Found by** the [fan-out measurements](../fan-out-rate.md). It still occurs, and no read fails. One run each, at commit 3a5b7d9:

```sh
peer_benchmark --readers 500 --data-servers 16 --size 400000000 --link-rate 37500000 --read-ahead SIZE
```

| Read-ahead | p99, in link times | Refusals |
|---|---|---|
| 16 MiB | 1.39 | 880 |
| 64 MiB | 8.91 | 85,301 |

**Cause and fix.** Not investigated; no attempt was made.
