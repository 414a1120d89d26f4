# Lookups grant their siblings, within a credit that hits earn

## Problem

A cold open of a file above 8 KiB took two round trips: a replicated lookup and a chunk read. A reader of a source tree paid both for
every file. But the farm also has workers that open one file in each of many directories, 60,000 times per second, and a fixed prefetch of
32 grants would make that 2 million grants per second.

## Roofline

The cold pass of `fsbench` makes 20,004 Zipf reads per mount in 625 directories of 32 files. We counted 6,023 distinct files.

| Serial round trips per mount | Metadata | Data |
|---|---|---|
| One lookup per file | 6,023, plus the directories | one per file above 8 KiB, about 5,300 |
| Lower bound without knowing the future | 625, plus the directories | the same |
| Measured, with sibling grants | 1,187, plus 832 for the 782 directories | the same, less 39 |

The target of 3,500 reads per second and mount is 286 µs per read. A warm read took about 100 µs, which leaves 510 µs for each of the
7,300 remaining round trips, and 310 µs without sibling grants.

## Options

| Option | Result |
|---|---|
| Inline files of up to 64 KiB | One round trip always. Not built: at 60,000 opens per second, 2 GB/s would pass through the shards' loops and their retained events |
| The client lists the directory and pipelines one lookup per entry | No protocol change. Not built: each entry costs a plan, a report of the parent and an event on every replica |
| A lookup carries a count of siblings | Chosen. One scan and one event |

The first idea for the policy was a threshold per directory: prefetch n entries after n/16 misses. That bounds the waste per miss at 16
grants, which still swamps a farm. A credit per client bounds it by the hits instead. Data has its own credit with a reward of 2, because
an unused file costs as much as a used one.

| One mount of `fsbench`, cold | Prefetched | Used |
|---|---|---|
| Capabilities | 19,250 | 4,836 |
| Data | 280 | 39 |

So the data prefetch switches itself off under Zipf access. With a reader in name order (`scripts/benchmark-tools.sh`, 2,000 files) it
fetched 2,393 files, of which 1,894 were used. In the simulated tests, one open in each of 20 directories prefetches no file, and 600
files in one directory take at most 7 requests.

## Rates

No run had an idle machine: other jobs saturated its 32 cores, and a replicated round trip took milliseconds. Cold reads per second:

| | Load average | 8 mounts | 4 threads |
|---|---|---|---|
| Before, also without the kernel's entry cache | 38 | 1,806 | 1,119 |
| After | 82; 139; 31; 49 | 2,621; 2,419; 2,263; 2,332 | 3,348; 3,853; 3,376; 2,206 |

That is far from the target. The 8-mount pass ends after 6 s and under a tenth of its reads, so it measures only the start, where nearly
every read is the first or second in its directory and has no hit to gain. The profile of the servers was flat, with thread switches first.

## What it costs others

A prefetched file has a holder, so its removal needs a revoke, and waits a lease if that holder is dead. Files above 1 MiB and directories
that others are changing are therefore skipped. `rm -r` of a tree of 1,000 source files that a second mount had read:

| | Revokes at the reader | Time |
|---|---|---|
| At first | 1,478; 1,479 | 15.4 s; 16.7 s |
| The reader releases the following files after two consecutive removals | 367 | 14.1 s |
| And a local `rmdir` does not wait for its own kernel | 360; 362 | 3.9 s; 1.5 s |

The guess that the revokes caused the 15 s was wrong. `strace -T` showed 0.6 ms per `unlink` and 259 ms for most `rmdir` calls. The
removed directory's shard revokes from the remover too. Expiring the absent names that `git status` had left in that directory needs its
lock, which `rmdir` holds, so each revoke ran into the 250 ms timeout.

## Common tools

`WORKLOADS=tree FILE_COUNT=1000 scripts/benchmark-tools.sh`, in milliseconds, with both systems on tmpfs and run one after the other. The
32-core virtual machine was saturated by other jobs, with a load average of 100 in the first run and 65 in the second. The first run
preceded the rule that a listing counts as locality.

| | CephFS | capfs |
|---|---|---|
| untar | 4,251; 6,403 | 3,235; 1,684 |
| `find`, cold | 536; 627 | 692; 399 |
| `find`, repeated | 385; 577 | 82; 64 |
| `git status`, cold | 538; 460 | 202; 205 |
| `git status`, repeated | 813; 518 | 60; 29 |
| `grep -r`, cold | 2,001; 3,679 | 694; 369 |
| `rm -r` | 4,497; 5,854 | 3,876; 1,534 |

These figures include the kernel's entry cache, which accounts for the repeated rows.
