# The mount's life cycle: the directory below, `syncfs` and signals

All experiments ran on Linux 7.3, FUSE protocol 7.46.

## The directory below the mount

While a mount was restarted, jobs created and synced files in the local directory below it, without an error. A daemon whose mount had been detached also
unmounted its successor, because libfuse unmounts by path.

| Option | Outcome |
|---|---|
| Mode 0 | Does not stop root. Used for unprivileged mounts, which have nothing else |
| The immutable attribute | Stops root and survives a reboot, but the directory looks empty, so `test -f` is false. The mount helper sets it in addition |
| A read-only tmpfs | Also looks empty. Not built |
| Never unmount, and mount the successor beneath the dead mount | `umount` still exposes the directory. Not built |
| A *guard*: a FUSE mount whose device is closed, below the real one | Chosen. Every call fails with `ENOTCONN`, and it needs no process |

The cost is a second `umount` before the directory can be removed. A daemon unmounts only through a descriptor whose unique mount identifier is its own; a
successor can have the same device number. `fusermount3` refuses a dead mount point and a directory that the user cannot write, so an unprivileged mount leaves its
directory writable while that program runs.

## `syncfs`

`fuse_sync_fs` returns 0 without a request unless the connection has `sync_fs`. So `syncfs` succeeded, and the data died with the client.

| Option | Outcome |
|---|---|
| The flag `FUSE_HAS_SYNCFS` | It belongs to protocol 7.47. With bits 43 and 44 set in the INIT reply, a test daemon received no request |
| The type `fuseblk`, on a loop device over an empty memfd | Chosen. The request arrived, and configuring the device took 53 µs |
| Commit every write where neither is available | Not built. It would still miss stores to mappings |

So a writable mount without the request is refused, unless an option accepts that. Three consequences of `fuseblk`:

- The source in the mount table is the path of the device, which would not match `/etc/fstab`. The daemon passes the relative path `capfs`, a node in a private tmpfs.
- The last unmount waits for the reply to `FUSE_DESTROY`. So the daemon closes the device before it unmounts. That request also tells an unmount from an abort.
- `sync` waits for the servers, as with NFS.

The mount is created detached, and attached only after its INIT request has been checked. So a refused mount never appears. Our first version created the guard
after it, and every reader of the mount table took the guard for the topmost mount: the table is in the order of creation, not of attachment.

## Signals

A waiting lookup, `stat`, `open` or `read` used to fail with `EINTR` after a handled signal, and a shell's `test -f` was false during a failover. A daemon cannot request a
restart: the kernel rejects `ERESTARTSYS` in a reply. These calls now end only for a fatal signal, which the daemon reads in `/proc`.

A caller outside the daemon's PID namespace has the identifier 0, and `FUSE_INTERRUPT` is the same for every signal. Ignoring it made such callers unkillable, and
obeying it at once would restore the fault. So the call fails 3 s after the signal. A change gets `EIO`, because Python and Go repeat a call after `EINTR` and would append twice.
