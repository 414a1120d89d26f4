# KB203: a simulated listing had only the later of two concurrent changes

**Found by** the whole-cluster simulation: seed 20866 with `--shards 3`, at commit e3c12cf.

**Symptom.** A `mkdir` and a rename from another shard were decided in this order, both after a listing of their directory had started. The listing had only the rename.
Neither call had returned.

**Cause.** The checker. It required the directory's content at one point in the order of decisions. A listing waits for the entries that are frozen when it arrives,
which covers every change that has returned or that anybody has seen. It does not wait for entries that freeze later. The manual promises no more,
and POSIX leaves open whether `readdir` returns a name that is added or removed after `opendir`.

**Failed attempt.** A listing that waits until no entry of its directory is frozen has the checker's order, but it starves. With 200 jobs that rename files into and out of the
directory, one simulated listing took 17.6 s instead of 9 ms.

**Fix.** The checker also accepts a listing that is one state of its shard's store, if each name has a value that was current during the call. So only a transaction
that was decided after the call's start, and that this shard had not applied, may be missing. With that change, the seed passes at e3c12cf.

**Cost.** None.

**Tests.** `ConcurrentListingTest.*` plants this case and three wrong listings. `CrossShardTest.ListingDoesNotWaitForTransactionsThatStartLater` excludes the failed attempt.
