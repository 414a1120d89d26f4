# Replacing a crashed daemon

**Goal.** A crash of a mount's daemon fails no job that had nothing to lose. [The manual](../docs/kernel-interface.md#restarts) has the behaviour, and a [takeover](takeover.md) builds on it.

## Design

A single-threaded supervisor mounts, and then forks each daemon. So a successor inherits the FUSE device, the negotiated libfuse session, the fanotify groups, the
locks and the `RestartState`, and nothing is serialized. Each daemon forks its own watchdog, as before.

| Step | Process | Code |
|---|---|---|
| Record nodes, dentries, descriptors, listings and gate events before each reply | Daemon | `NodeRecorder`, `MountRecorder`, `RecordTable` |
| Hold the requests, invalidate, close the read gate, wait for the readers | Old watchdog | `Handover`, `SplitInvalidation` |
| Count the crash, and fork | Supervisor | `restart_supervisor.cc` |
| Restore, end the old sessions, close each open file's gate, expire the cached names, resend | New daemon | `MountRestorer` |
| Exit, or fail all requests if no successor gets that far | Old watchdog | `Handover::wait_for_successor()` |

| Decision | Rejected | Reason |
|---|---|---|
| The watchdog invalidates around each unanswered page READ | Failing those READs, as without a restart | A fault that fails twice is a `SIGBUS` |
| The watchdog lists which requests the dead daemon had never received | Failing every resent request | Its own RESEND marks them all. Only a change that was in progress gets `EIO` |
| The successor starts while threads of the dead daemon sleep in the kernel | Waiting for its exit | They wait for locks of held requests. Only a fixed port requires the wait, and then held requests fail after 200 ms |
| Each cached name is expired by a walk | `FUSE_NOTIFY_INC_EPOCH`; `FUSE_NOTIFY_INVAL_ENTRY` | From the kernel's source, not tried: the first detaches the mounts below a name; the second needs directory locks that held requests have |
| A writable descriptor fails if its file had unsaved writes within the last 100 ms | Failing it if the file is incomplete; or if it was not synced | Another client may recover the file first; a log that is never synced would always fail |
| A listing continues after its last name | Continuing at its index | `rm -r` would skip entries |
| The successor answers the gate events that the dead daemon had received | Denying them | A `sendfile` follower got `EIO` in 4 of 8 crashes, and now in none |
| An `InheritOperation` in the new session's stream takes the pins of the open files | A list in `CloseSessionRequest`; a GetAttributes for each file before the close | A repeated close cannot tell whether the first one or an eviction ended the session. GetAttributes cannot reach a removed file under a subtree certificate, and moves no lock |
| The links of `RenameBarrier` and the `PendingUnlinks` are recorded | A lock barrier on each restored directory | That takes time in proportion to the directories, and lookups would need placeholders meanwhile. A restored link starts its barrier only at a lookup |
| A watchdog that has handed over starts the `capfs-closer` only if no later daemon was forked | Always | The record of the sessions may name those of a running daemon |
| The supervisor's death kills the daemon | Running on without it | A service manager knows only the supervisor |

## Results

On four cores of a loaded machine, with two mounts and `SIGKILL`:

| Test | Result |
|---|---|
| `restart_under_check.py`, 814 crashes in 680 s | No wrong byte, size or name, no lost synced write and no hung call, with 858 recoveries. 18 files had KB17, and one worker got `SIGKILL`, presumably from KB24 |
| `restart_under_load.py`, 3 runs of 8 crashes during a handoff | Restored after a median of 0.30 to 0.65 s, at most 0.74 s. No duplicated append, false `EEXIST` or `SIGBUS`. The appender and the `mkdir` loop together got `EIO` 4 to 8 times in each run |

[The takeover](takeover.md#results) has the cost of the records, and the time with many nodes.

**Wrong guesses.** The first run under `capfs check` reported 196 violations. The checker allows a lost write only after a fault, and saw none, because a new daemon counts lost sessions
from 0. It now reads `capfs_fuse_restarts_total` too. `SIGABRT` hung the mount where `SIGKILL` did not: [KB465](bugs/kb465-core-dump-hangs-mount.md).

Later tests found three more faults:

| Fault | Cause |
|---|---|
| KB482: an open write-once file was sealed with its synced prefix | The creator's role passed only if no session had `kWrite`, which a crashed one still has. The simulated test covered only a drained predecessor |
| `getcwd` kept the old path after another mount's rename | The new daemon held no `kName`, so it got no announcement. It now scans the working directories, as after a lost session |
| A signal for one inherited call failed the earlier ones with `EINTR` | See [the takeover](takeover.md#wrong-guesses) |

## Missing

| Gap | Effect | Next step |
|---|---|---|
| The restoration waits for the attributes of each writable or image descriptor | A shard without a leader blocks the whole mount meanwhile | Make only that handle's requests wait |
| The dead daemon's gate thread was opening an event's file | That read gets `EPERM` or `EIO`: 1 of 3,532 `sendfile` calls in 22 crashes | Receive events into the `RestartState`, and let the watchdog answer that OPEN |
| KB24 remains | A crash during a contended append kills the appender | Mark the descriptor as failed until its position is corrected, and drop `PTRACE_O_EXITKILL` |
| The spool table is not recorded, and only one link hint of each open file | `--spooled-programs` turns restarts off. Read from the code: under a subtree certificate, a descriptor whose recorded name is gone, or a bind mount of one file, gets `ESTALE` | A `RecordTable` for each |
| FORGETs that the dead daemon or the watchdog has read are lost | Those nodes stay in the daemon's table | Let `Handover` subtract them |
| The successor reaches the mount through its mount point | No restart after `umount -l`, or while it is covered | Let the supervisor keep a clone |
| The simulator covers only the `InheritOperation`, and Spin nothing. Not run under systemd, sanitizers, without privileges, in a container or on another kernel | | |
