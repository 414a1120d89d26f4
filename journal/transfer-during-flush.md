# Transfer during the flush

With 64 readers and a writer at 700 Mbit/s, the readers' links were idle for 20 of 58 s: `open()` waits for the flush, and nothing may be fetched
without a capability. The bound was (dirty + size) / link. [The protocol](../docs/protocol/staging.md) describes the result.

## How readers learn of committed extents

Only the last option was built.

| Option | Verdict |
|---|---|
| A bit in the holder table, and an event for each step | Each replica would retain 500 copies of each step until they are acknowledged, and the bit would need revokes |
| Readers poll | Twice the messages. A reader cannot tell a flush from a slow shard, so slowness would add load |
| The leader pushes, and logs nothing | `kStage` follows from the wait queue, the intent and one field of the revoke. A lost message only delays a fetch |

Simulated, with 500 waiters and a writer at 100 MiB/s:

| Dirty | Last `open()` returns | Commits | StageGrants | All bytes from the leader to the waiters |
|---|---:|---:|---:|---:|
| 100 MiB | 1.03 s | 29 | 5,000 | 5.6 MB |
| 1 GiB | 10.28 s | 78 | 30,000 | 39 MB |

- **A revoke is not a suspension.** The writer may still widen its intent and overwrite a committed range, so its commits declare the suspension.
  The Spin variant without that rule passed at first: the model's revoke hid the replies behind it, which the real client processes. The variant
  fails now. The model grew from 1.1 to 4.3 million states. A variant that accepts the declaration outside a revoke does not fail, probably
  because the model's client releases only with no report in flight; that rule rests on reasoning alone.
- **The token survives the grant.** Otherwise the window of 32 MiB would be fetched twice, which is a third of a 100 MB file.
- **Steps start at the suspension, not at `close()`.** Without a revoke nobody waits, and the first step commits all that is durable by then.
- **A swarm is named by the modification time.** The data version changes at each step. The time is final from the first, and late readers see it too.
- **Only whole segments are staged**, because a later step may compact a segment into a new chunk.

## Which readers stage

`open()` does not say how much will be read. A superblock says nothing either, because copying an image is the main job. The client therefore
remembers, by program name, how much of the last two large files was read; `mount` and `losetup` start as partial readers. A wrong "yes" uses an
idle link, and a wrong "no" nearly doubles the time, so an unknown program stages.

On the cluster below at 300 Mbit/s, the `mount` of the one reader that we inspected staged nothing. An unknown program that read 6% of 150 MB
staged twice and then stopped. Its p99 in the three rounds was 9.0, 5.8 and 5.5 s, of which the flush took about 4.5. The run without staging
did not finish in the time available. A program that alternates between both kinds of read under one name is sometimes predicted wrongly.

### The cost of a wrong prediction

"A wrong yes uses an idle link" was a wrong guess. `peer_benchmark --readers 64 --size 400MB --dirty`, with the prediction forced; p99 in units of size / link, one seed:

| Readers | Read | Staged | Not staged |
|---|---|---:|---:|
| Links of 37 MB/s | Whole | 1.26 | 1.71 |
| | 6% | 0.87; 54% fetched | 0.69; 9% |
| Links and processors of 150 MB/s | Whole | 3.00 | 3.35 |
| | 6% | 1.92; 38% | 0.94; 11% |

Both errors cost about the same. So a program's first file now decides, where two were needed, and a new program follows the last two new programs on that mount, which
covers test binaries with changing names. The name remains the key: a program that is blocked in `open()` has shown no behaviour on this file. Returning from `open()` early
would reveal one read, and a format probe at offset 0 looks like the start of a copy; that was not built.

The first run of this table had equal columns. The simulated writer synced its file, so `--dirty` had never staged anything.

## Results

"Off" is the same commit without steps. Simulated: 32 readers and a writer on links of 37 MB/s, everything dirty; p99 in units of size / link.

| Size | Off | On | On, with all writes at one instant | A file that is already committed |
|---|---:|---:|---:|---:|
| 100 MiB | 2.34 | 1.37 | 1.40 | 1.31 |
| 400 MiB | 2.07 | 1.12 | 1.37 | 1.09 |

In the third column the chunks are probably uploaded in random order, as for a random writer. The intent has only 16 ranges, and then covers
committed segments. That run also had 5,535 refusals from peers. We guessed that relays refuse offsets below their completed one; without that rule
5,033 remained, so it stays.

On 64 one-core machines, with the earlier swarm of rows and trees; one run each, in s:

| Case | Off: median | Off: p99 | On: median | On: p99 |
|---|---:|---:|---:|---:|
| 100 MB, 3 rounds, flush of 0.4 s | 3.1 | 4.0 | 2.7 | 3.9 |
| 1 GB, flush of 1.7 s (off) and 2.7 s (on) | 22.5 | 27.5 | 20.0 | 22.9 |
| 100 MB, 3 rounds, workers at 300 Mbit/s | 9.5 | 11.6 | 5.9 | 9.6 |
| 600 MB, workers at 300 Mbit/s, flush of 17 s | 39.4 | 42.6 | 31.8 | 38.5 |

That is far from the bound, which is 16 s in the last row. That swarm alone needed 23 s, and the readers staged about 60% of the bytes. The rest of
the difference is not explained.

## Faults on the way

- Cancellation was polled by the task that starts fetches, which does not run while its window is full. The token now tests it.
- Steps commit segments in any order. A small cache evicted an early one before its read, so staging is now limited by offset too.
- The simulator's new handoff action found an unrelated fault: a link in a released directory stayed cached, and a rename then skipped the file's flush.
