# KB634: a new daemon loses the creator's role and its place among lock waiters (open)

Found by independent tests, run by a model. Neither case loses data or gives a wrong byte. No fix has been built; these are the designs.

| Case | Cause | Design |
|---|---|---|
| After a takeover or crash, the mount that created a write-once file gets `EPERM` when it opens the closed, unread file for writing | The file names its creator's session, and an `InheritOperation` moves that role only for open files | The shard keeps the IDs of a session's predecessors, and gives the role of a `CLOSED` file to their successor at its first request. That changes the saved sessions, and a daemon without open files must send the operation too. A list of the files from the client would miss those that have left its inode table |
| A lock waiter goes behind the later waiters of other mounts | The close of the old session removes its waiting request. The kernel's request is sent again only after that | The `InheritOperation` leaves a placeholder that the repeated request takes over. The placeholder needs a timeout, because the caller may have been killed, and a lock that becomes free meanwhile must wait for it |

`takeover_refuses_write_once_creator.py` and `takeover_reorders_lock_waiters.py` show them, as expected failures.
