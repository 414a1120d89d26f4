# KB562: a reboot beside a full server purges the trash

An independent test, run by a model, filled the small disk of one of four data servers and stopped another for 15 s. All 200 entries were purged at 97% available space.
The purger also took "fewer writable servers than replicas" for a shortage, and a server that was down counted like a full one.

That condition is gone: only the 5% count, for a whole minute ([KB561](kb561-low-space-purges-whole-trash.md)). The same mistake would return through the sum, if the server that is down has the free space.
Its last report is lost with a change of leader, so it counts as empty and as large as the largest one. Suspending all early purges was rejected, because a large cluster nearly always has a server down.

The cost: a cluster of a few servers purges nothing early while one is down.
`tests/reproductions/restart_beside_full_server_purges_trash.py` shows it; with `CASE=long` the server is down for 90 s.
