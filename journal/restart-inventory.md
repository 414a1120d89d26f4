# What a new daemon must know

KB550 to KB558 had one cause: the state that a successor needs was a hand-written list, and whatever was missing from it started empty, which meant "no risk".
Three things now oppose that: [an inventory](../src/fuse/restart/inventory.md) of all state, a test that fails for a data member without a rule, and takeovers and crashes in the seeded model of the kernel.

## The test

| Option | Result |
|---|---|
| Each component registers a check with the drain | Not built. It finds no component that forgets to register, and KB550 was one field of a component that was already handed over |
| Compare the data members in the headers with the inventory | Chosen. It forces a decision for each new member, but cannot tell whether that decision is right |

## What the inventory found

None of these has been seen on a real mount, and none has a test of its own.

| State | Possible effect | Rule now |
|---|---|---|
| The clearing of set-ID bits after a truncation's reply | A truncated file keeps its bits | The drain waits for it. A crash can still prevent it |
| The directories with an unhashed dentry | A held rename hashes a dentry with a timeout under its new name | Handed over |
| The directories with a running rename | A late rename moves a dentry that the new daemon has given a timeout | Each restored directory counts as one |
| A file's EROFS superblock was seen | Without BPF, a missed attachment is not pinned | Handed over |
| The IDs of metrics snapshots | A text from two daemons | A range for each daemon |
| The uses that were not yet reported | `expire` misses the last reads | A ring in the `ClientRecords`, which also covers a crash. A flush in the drain would have missed the reads during the drain |
| An answered CREATE | Its caller assigns the size 0 late | Open, see below |

## What the model found

`ModelMount` ends its daemon up to 40 times for each seed, at a random moment: by a crash, or after a drain. The real `SizeSynchronizer` and `PageCache` of a new daemon then get the unanswered requests.
The drain, the watchdog's steps and the placement of appends are modeled, and names and mappings are not.

| Without | First failing seed | Symptom |
|---|---|---|
| The answered SETATTR in the `WriteHistory` | 3 | Zeros |
| The drain's wait for the daemon's own size reduction | 4 | Zeros |
| The watchdog's wait for it after a crash | 6 | Zeros |

In each case a truncation in the kernel outlasts the old daemon, for example because it waits for the page of a held READ, and zeroes the page that the successor has filled. With all three, 4,000 seeds pass.
After a crash, the watchdog ends such a truncation by failing the page reads of that file for up to 2 s, until the daemon has exited. Those three cases have not been reproduced on a real mount.

Two failures were the model's. Seed 43 returned the error of a crashed append before the handover, where the real successor sends it. In seed 134, the model truncated the pages after attributes with an unchanged size, which the kernel does not do.
A first version also assumed that the reader barrier waits for a thread that applies a reply. It does not, and that assumption would have hidden the first row.

## The open gap

The caller of an answered CREATE assigns the reply's size whenever it next runs. If it gets no CPU time during a whole handover, and the file is changed and opened through another name meanwhile, the successor does not expect that.
A drain cannot wait for it, because the proof is the parent's lock, which a held request may have. A restored record could be ended only by seeing the thread asleep, so a creator that has exited would fail each later size update.
