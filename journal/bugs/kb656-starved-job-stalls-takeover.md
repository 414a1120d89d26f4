# KB656: a starved job makes a takeover lose locks and removed open files

**Found by** an independent test, run by a model. A `SCHED_IDLE` job with a descriptor of the mount waits for a core inside any `read`. The takeover blocked for as long, the sessions expired, and the command exited with 0.

**Cause.** The watchdog ran the reader barrier, without a bound, after the old daemon had stopped renewing and before the new one had opened its sessions.

| Option | Assessment |
|---|---|
| Run the barrier before the drain, and refuse the takeover after a timeout | The job can enter its next `read` before the watchdog's barrier |
| Renew the old sessions during the handover | They answer no revoke, so any conflicting request still evicts them |
| Let the successor inherit first, and run the barrier before it serves | Keeps the locks, but the mount still blocks |
| Always leave the barrier to each file's next extension | One scan of all threads for each open file, after each restart |
| **End the watchdog's barrier after a twentieth of the lease, and only then leave it to the extensions** | Chosen |

The end of the sessions does not depend on the barrier: it protects only against a later increase of `i_size`, which only the new daemon makes. After a timeout, that daemon gives each
node with a reader the state that a truncation leaves, so it waits for the readers and evicts the pages past the end before an extension, and before it opens the read gate.

**The same mistake elsewhere.** A job without CPU time inside a page fault has that page's lock, which stopped the watchdog's invalidation with the same effect. The sessions must outlast those pages, so a bound
does not help. The drain now holds the page reads and removes the pages as its last step, while the daemon still renews. If that does not end, the daemon serves again, and the takeover is repeated or refused.
The watchdog can still wait for a job that has lost its core between locking a page and sending its READ, and after a crash.

**Cost.** The pages are removed before the exit instead of after it. The restart state has format 3. After a timeout, the first extension of each open file runs one more barrier.

**Test.** `starved_job_makes_takeover_lose_locks.py`: the takeover took 15.4 s and lost the lock and the removed file. Now it keeps both. `CASE=page_lock` failed in the same way with only the first fix.
