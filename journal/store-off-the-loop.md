# Waiting for RocksDB without blocking the loop

## Problem

One event loop runs a replica's Raft node, its leases and its state machine, and the state machine called RocksDB directly. A read that
missed the page cache, a write stall or a collection query stopped all three. An error had no way out of a command either, so it ended the process.

Three servers with one shard, two mounts and leases of 10 s. A preloaded library held every read, or every write, of a table file for 25 s on all
servers, while one mount listed a cold directory or wrote 128 MB of extended attributes. It answered `RWF_NOWAIT` reads with `EAGAIN`. One run each:

| Stall | Elections, before; after | Lapsed leases, before; after | Evictions |
|---|---|---|---|
| Reads | 1; 0 | 2 of 2; 0 | 0 |
| Writes | 1; 0 | 2 of 2; 0 | 0 |

There were no evictions before either, because the lease clock stops while its loop is late. But a lapsed lease blocks even cached reads.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Prefetch the records of a command | A command does not name them. An acknowledgement runs waiting requests, and an eviction deletes orphans with their segments. A dry run would need an undo for every table in memory |
| Write-behind through an overlay | Covers writes only, and needs merged scans. RocksDB's memtables are that buffer already, and the proposal queue already bounds what is proposed and not applied |
| A second loop for Raft and leases | A thread hop for each batch, and a renewal reads the outstanding revokes, which would need a copy |
| Coroutines throughout the state machine | Nearly every function would become one, with a heap frame for each call |
| Run the state machine on a fiber | The code stays as it is. Any access can suspend or fail, on paths that nobody has listed, and the simulator runs it deterministically |

`StoreExecutor` runs one job at a time: a batch of commands, a slice of lookups, a query, the capture of a snapshot, or the start or end of a leadership. An access
is first tried without blocking. If that fails, a worker repeats it while the fiber is suspended. An error unwinds the job, and the replica opens its state again.

The price is that other callbacks can see a partly applied command. Whatever reads records runs as a job, so it cannot. The session code reads only tables in memory,
and gets the command's effects so far at each suspension. A renewal confirms the quorum without waiting for unapplied commands. That is safe, because the leader has applied
all earlier terms, and knows the evictions that it has proposed itself. If a renewal does wait for them, 16 of the 17 tests in `store_stall_test.cc` fail.

RocksDB's `kBlockCacheTier` would send every miss of the block cache to a worker, even if the page cache has the block. Table files are read with `RWF_NOWAIT` instead.
A flag of the thread reports a refused read, so the result does not depend on how RocksDB's iterators propagate errors. Tables stay open, because opening one blocks.

## Cost

`scripts/benchmark-shards.sh scaling DIR 1`, alternating on an idle 32-core AMD EPYC virtual machine. Median and range per second:

| | Before | After |
|---|---|---|
| Opens, 5 runs | 15,005 (11,654 to 15,199) | 13,818 (11,035 to 14,247) |
| Creates, 5 runs | 7,473 (7,037 to 8,641) | 7,914 (5,410 to 8,265) |
| Opens, 10 more runs | 15,065 (12,217 to 17,447) | 15,758 (11,328 to 18,051) |
| Creates, 10 more runs | 7,863 (6,036 to 9,646) | 8,037 (6,551 to 8,668) |

The first series looked like a loss of 8%. But in a profile of opens the executor and the fiber had about 1% of the samples, and the second series, of the same two
commits, did not repeat it. The noise hides any difference below about 10%.

## What went wrong

**A wrong diagnosis.** Collection queries run on a snapshot in a worker, one at a time, so that a stalled disk cannot occupy the pool that log writes share.
In 3 of 2,000 simulated seeds they kept timing out after the faults had ended. The guess was that retries kept the queue long, so a query that has waited for 1 s
is now refused. Then 1 of 1,000 seeds failed in the same way. The simulator had added its delay of 3 s for each record of one query, 119 s in all,
although the stall was over. With the delay counted once, 2,000 seeds pass. The bound on the queue stays.
The model's error had also shown a gap in the product: one hung query blocked all others, and the leader kept its role. A running query now counts towards the
leader's store timeout. The failing seed then passes with the earlier model too.

**A stall no longer caused a failover.** Blocking the loop had one benefit: a healthy replica took over within a second. A leader now steps down after one access has
waited for 30 s. Until then its shard's operations wait, although another replica could serve them.

**Two faults on a full disk.** Debian builds RocksDB with assertions, and its own logger failed one at the first write after `ENOSPC`. It now has no log file. And a checkpoint
was refused whenever RocksDB's count of background errors was not 0. That count never falls, so one failed compaction ended all snapshots. A listener now lets RocksDB
repeat a compaction that lacked space. Stopping the replica instead would stop all replicas of a shard at about the same time, since their stores have the same size.

## Not solved

Cold reads of one shard are still serial, and a cold lookup delays the commands behind it. Prefetching would now be only an optimization, so it could be incomplete.
