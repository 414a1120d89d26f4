# KB277: with a short lease, a revoke that waits for a read gets its client evicted

**Found by:** The simulator: seed 1024773 with `--reconfigure`, at commit 8ecbe36.

**Symptom:** With a lease of 1 s, a running and reachable client lost its session while one of its reads waited for a data server.

**Cause:** Each surrender of bits waits up to 1 s for such a read, and two were queued. The renewals did not report that wait as progress, so the shard refused them.

**Fix:** That bounded wait counts as progress.

**Cost:** A client that gets stuck afterwards is evicted up to 1 s later.

**Failed attempt:** A first test with a lease of 1 s passed without the fix, because it caused only one wait for each revoke.

**Test:** `ShortLeaseFetchTest.RevokeThatWaitsForAReadEndsNoSession`, which loses a buffered write without the fix. The seed passes too.
