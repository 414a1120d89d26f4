# The watchdog fails as few requests as it can

## Problem

A stopped or dead daemon cannot invalidate the kernel's pages, and a mapping keeps serving them. A second process can, but its
invalidation blocks on each page read that nobody answers. The mount must also work again when a stopped daemon continues.

## Options

1. Abort the connection after invalidating. Simple, but it needs a remount.
2. Take over the queue and fail every request. Programs that would only have waited get `EIO`, and each lost RELEASE leaks a handle.
3. Hold the requests and requeue them afterwards. The daemon cannot tell these from requests that it has already executed, so an
   append could run twice.
4. Invalidate first. Only if that is blocked for 20 ms, requeue and take over the queue. Fail the requests that can block an
   invalidation and those that the daemon has already received, and forward the rest to the daemon through a socket.

## Choice

Option 4; the others were not built. An idle stopped mount fails nothing. Three details decide correctness:

- A node enters the shared table before the capability check, not before the reply. Otherwise a daemon that is stopped between the
  two would install a page after the watchdog's pass.
- A read that the watchdog has failed is still pending in the daemon, where its range is exempt from invalidation. Answering a newer
  read of those pages removes it.
- The watchdog learns of the daemon's death from the parent-death signal of the main thread, not from a pipe. A killed daemon keeps
  its descriptors while one of its threads is blocked in an invalidation, and only the watchdog can release that thread.

Our first test of the requeueing passed without it, because the blocked file and the checked file were invalidated on different
threads. It now checks a page behind the locked one in the same file.

We had assumed that a daemon whose watchdog fires always loses its session. It does not if it continues between the watchdog's
deadline, at 80% of the lease, and the end of the lease. The history checker found a store that was discarded in that window and then
read as the older bytes with no error. The watchdog now sets a shared flag before it fails a page's write-back, and the daemon ends its
sessions when it sees the flag, before any read and before any intent is dropped. That also loses the client's other buffered writes,
with errors; marking only the affected files would need the client to commit lost ranges for them.

## The cgroup

Freezing the daemon's cgroup also froze the watchdog, and a mapping kept its old page: `FrozenCgroupLeavesNoOldPageInMapping` fails with either cgroup
version if the watchdog stays.

| Destination | Outcome |
|---|---|
| The root cgroup | Not built. It also survives a frozen parent, but escapes every limit and every supervisor |
| The parent | Not built. Version 2 refuses processes in a cgroup whose children have controllers |
| A sibling, `capfs-watchdogs` | Built. The parent's limits apply, and killing the parent ends both processes |

Only the hierarchies that can freeze are changed. The watchdog exits by itself after the daemon, so a supervisor that kills the daemon's cgroup ends everything, a
moment later. It cannot remove the cgroup that it runs in, so all mounts share one name, and a killed daemon leaves at most one empty directory.

## The old end of file

`sendfile` and asynchronous reads compare their offset with the kernel's size, and invalidation does not change that. The daemon makes them wait with a fanotify mark on each node, which a
stopped or dead daemon cannot add. They then reported the end of a file that had grown.

- **Stopped.** The watchdog adds one mark for the whole file system to the daemon's group, and removes it when no deadline is expired. The daemon answers the events when it continues. A group of
  the watchdog's own could only allow or deny them. Adding a mark needs read permission, and so a GETATTR for the root, which the watchdog answers itself.
- **Ended.** A mark ends with its group, so a process would have to stay until the last descriptor is closed. Instead the size of every node is raised to 2^60, once its pages are gone and no
  reader can hold one. Each read then needs a request, which fails.

## An aborted connection

After `umount -f` of a busy mount, the daemon closed its sessions as after any unmount, and `read()` returned overwritten bytes from the page cache. The kernel refuses
every notification once the connection is aborted (`fuse_dev_do_write`), and the daemon took that for a node that no longer exists.

- `read()`, `stat` and path walks stop when the cached attributes expire. So after an abort no invalidation completes before the last lease deadline, and the client
  keeps its capabilities until then. Shorter attribute timeouts would only have shortened the fault.
- A successor ends the old sessions at once, which has the same effect if the daemon and the watchdog were killed together. The lock file now records whether the caches were invalidated.
- Dirty mapped pages are lost. The client commits its buffered writes, and then abandons its sessions if it has such pages.
- Mappings and `splice` check no attributes. No file can be opened after an abort, so the existing descriptors and mappings are all their users. The daemon, the watchdog or the
  successor finds them in `/proc`, and evicts the pages with `process_madvise(MADV_PAGEOUT)` and with `POSIX_FADV_DONTNEED` on a descriptor from `pidfd_getfd`.
  `madvise_cold_or_pageout_pte_range` skips a page that is mapped more than once, and `MADV_PAGEOUT` refuses a locked mapping.

One more way worked with a test daemon: `mmap` of a `direct_io` descriptor invalidates all pages of its node without a request, also after an abort, and the other mapping got `SIGBUS`.
So the daemon opens such a descriptor before it answers a node's first page read. The watchdog finds it in `/proc` like any other.

| Option | Assessment |
|---|---|
| Keep the capabilities until the superblock is gone | Not built. One forgotten mapping would block the file's writers on all machines, and a stopped daemon keeps nothing |
| Hold the descriptor while the file is open | Not built. Pages outlast an open, so each open of a cached file would need a second one |
| **Hold it while the node has pages** | One open for each time that a file is cached. The descriptor limit now bounds the number of such nodes |

The first version passed only with a stopped daemon. A running one took its refused invalidation for a success, and closed the descriptor before the eviction.

`sendfile` also reported the old end of file after an abort, because no notification can raise the size any more. A fanotify mark on the file system refuses it, but
`fanotify_find_path` needs read permission, and `fuse_permission` then needs a request. A symbolic link has no `permission` operation. So the daemon holds one that exists only
in the kernel, and either process adds the mark through it. `fanotify_read` denies each event, because it cannot open the file. The watchdog stays for that until the kernel
removes the mark with the superblock.

## Without any running process

If the daemon and the watchdog are frozen or killed together, only the kernel could stop a reader. We tried its two mechanisms with a test daemon and one cached page:

| Mechanism | Daemon | Mapping | `sendfile` |
|---|---|---|---|
| A permanent `FAN_ACCESS_PERM` mark | Stopped | Cached byte | Blocks |
| The same | Killed | Cached byte | Cached byte |
| `FUSE_REQUEST_TIMEOUT` of 1 s, which aborted the connection after 30 s | Stopped | Cached byte | Cached byte |

`fanotify_release` allows every event when the group's last descriptor is closed, and an abort only ends requests. A load from a mapped page runs no kernel code at all, and `fuse_file_mmap`
sends no request, so a daemon can neither refuse a private mapping nor learn which process to bind to its own life. Only failing every page read would close this, and with it `exec`.

## Suspend

Attribute timeouts are in jiffies (`fuse_time_to_jiffies`), which do not count a suspend, and the kernel thaws all user processes in one pass (`thaw_processes`). So no process
is certain to run before a reader. The watchdog slept for up to 100 ms on the monotonic clock; it now has a timer on `CLOCK_BOOTTIME`, which expires on the resume. That leaves the race itself, so
under systemd the mount helper also inhibits the suspend. Neither was tested with a real suspend.
