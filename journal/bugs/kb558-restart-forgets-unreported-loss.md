# KB558: `syncfs` forgets a loss at a restart or takeover

Found by two independent tests, run by a model. A write was lost by a crash, or by an eviction before a takeover, and an operator ran `capfs recover`. The job's `syncfs` returned 0.

The flag that makes `syncfs` fail once was in the daemon's memory, and a successor asked the shards only for files that were still incomplete.

The flag now lives in the `ClientRecords`. A successor also sets it if its predecessor left an unsaved file or lost pages, before it erases those records.
Asking the shards instead cannot work, because a recovery, a truncation or a removal ends their record.

The cost: a crash within 0.1 s of a file's automatic write-back fails one `syncfs` although nothing was lost.

`restart_forgets_loss_for_syncfs.py` shows it, also with `REPLACEMENT=takeover`.
