# Creates return before they are logged, in private directories only

## Problem

Create, write and close took one replicated round trip in the caller's path, and two more log entries behind it: the commit and the
release. `tar` added one round trip each for the times, the owner and the mode.

## Roofline

A create needs 6.3 FUSE requests (counted), or about 200 µs at 30 µs each: 5,000 files per second. By the code, a replicated operation had nine
serial thread wake-ups, and on a real disk also a sync. So no create that waits for the log can reach that rate. With `fsync`, the create, the
chunk write and the commit remain in series.

## What a lost batch leaves behind

The shard cannot know the names that a dead client had not sent.

| Option | Result |
|---|---|
| Nothing | A name whose `write()` had returned is absent, and a second `O_EXCL` succeeds |
| `write()` waits for its create | Hides one FUSE request, and an empty file is still lost silently |
| The directory fails absent names and the end of its listing | Never silent, but `rm -r` and every tool that lists fail, also for the saved files |
| The directory fails absent names, and has an unreadable marker file | Chosen. A copy fails at the marker, and `rm -r` works |

Only the last was built; [recovery and retries](recovery-and-retries.md) later made absent names `ENOENT` again and kept the marker.
It blocked new files in that directory until somebody removed the marker, which would be an outage for a
directory that the farm shares. So the client batches only in a directory that it has just made, in a burst, and stops at `fsync` and
`rename`. That gives up batching for the create-and-`fsync` workload on purpose: a program that syncs each file expects a usable
directory after a crash.

Killing a real client in the middle of a burst, twice: of 1,740 and 1,623 files whose `write()` had returned, 3 and 3 failed with `EIO`,
of which 2 and 1 were lost creates. The rest were correct, and none was absent.

## What each change gained

`fsbench --workloads=create --file-count=320` on tmpfs, three alternating rounds. The machine was saturated (load average 120 to 160 on 32
cores), so the rates vary widely, and the context switches are the steadier measure. They cover both
workloads and the start of the cluster.

| Cumulative | Creates/s | With `fsync` | Context switches of the metadata servers, thousands |
|---|---|---|---|
| Before | 210; 165; 200 | 94; 153; 102 | 48; 44; 47 |
| Batched creates, with the kernel's entry cache and other work of that hour | 431; 435; 458 | 142; 130; 116 | 43; 45; 43 |
| The caller sends a small frame itself | 397; 400; 716 | 187; 211; 155 | 29; 31; 26 |
| Releases and batched requests wait up to 2 ms | 536; 548; 704 | 181; 199; 185 | 25; 23; 19 |

Batching alone removed almost no server work, because each request still had its own replication round. The direct send removes four of
the nine wake-ups. It is rate-limited, because a saturated loop should leave system calls to the network threads; that limit was not tuned.

## What was wrong at first

- The client took `kCreate` from every report of the directory. A report that crossed the end of the batch gave it a bit that the log no
  longer had, and 127 of 300 simulator seeds failed. Now only the reply that starts a batch sets it.
- The simulator's checker took the log as the truth, in which a batched create comes after its return. It now adds such a create to the
  history at the return, and requires that it is logged or that its directory becomes incomplete. Without the marker, 7 of 300 seeds fail.

## Not done

- `mkdir` is synchronous, and on another shard a transaction of about seven log entries. Keeping a burst's directories on their parent's
  shard would avoid that, but would put a whole tree on one shard. One shard against three gave 573, 624 and 811 against 511, 566 and 311
  creates per second at 32 files per directory.
- Each file above 8 KiB is still its own chunk write. The data servers share a sync among concurrent ones, but not a message.
