# KB656: a starved job makes a takeover lose locks and removed open files

**Open.** Found by an independent test, run by a model. A `SCHED_IDLE` job with a descriptor of the mount waits for a core inside any `read`. The takeover blocks for as long, the sessions expire, and the command exits with 0.

**Cause.** The watchdog runs the reader barrier, without a bound, after the old daemon has stopped renewing and before the new one has opened its sessions.

| Option, none built | Assessment |
|---|---|
| Run the barrier before the drain, and refuse the takeover after a timeout | The job can enter its next `read` before the watchdog's barrier |
| Renew the old sessions during the handover | They answer no revoke, so any conflicting request still evicts them |
| Let the successor inherit and renew first, and run the barrier before it serves | Left to try. The old sessions may end only after the invalidation that follows the barrier |

**Test.** `starved_job_makes_takeover_lose_locks.py`, an expected failure.
