# KB146: the death of a container's daemon killed its watchdog

**Found by** an independent test of the client and its kernel interface, run by a model.

**Effect.** After `SIGKILL` of a daemon that was process 1 of its PID namespace, mappings outside the namespace kept old bytes for good.

**Cause.** The kernel kills a whole PID namespace when its process 1 exits, here in the middle of the watchdog's invalidation. An init that exits with
its child has the same effect.

**Fix.** As process 1 of a child namespace, or a child of that process, `capfs mount` forks the daemon. The parent, `capfs-init`, forwards the
termination signals, and outlives the watchdog if a signal has ended the daemon. That covers a crash and the OOM killer. `SIGKILL` of process 1 itself
still ends all three processes; no process inside the namespace can prevent that, and it is KB3.

**Cost.** One more process in a container. `SIGSTOP` of the started process no longer stops the daemon.

**Test.** `killed_container_daemon_leaves_old_pages.py`. The first version killed process 1, and passed on the faulty code in one run because the
watchdog won the race. It now kills the watchdog's parent, and delays the watchdog by 0.5 s.
