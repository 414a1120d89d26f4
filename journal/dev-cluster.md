# Processes and ports of a local cluster

## Problem

Tests start many `capfs dev` clusters in parallel, kill and suspend their processes, and are themselves killed. Clusters must not collide,
and nothing may be left behind. These choices were reasoned, not measured.

## Ports

| Option | Verdict |
|---|---|
| Bind port 0 and record the result | The port is in the ephemeral range. While its server is down, any outgoing connection can take it |
| Test random ports on 127.0.0.1 | Two clusters can choose the same port before either binds it, or while a server is down |
| Lock files for port ranges | Needs a directory that all users share, and a process that holds the lock while the cluster is down |
| **A random address in 127.0.0.0/8 for each cluster, and tested ports below 32768** | Chosen. A collision needs the same one of 16 million addresses and overlapping ports, and there is no shared state |

## Processes

A process ID may be recycled, and the run directory may survive a reboot or be copied. `NAME.identity` records the process ID, the boot ID,
the start time and the directory's inode number. A command opens a pidfd, compares the identity, and signals only through the pidfd.
Comparing `/proc/PID/cmdline` was rejected: reading it takes the process's memory lock, and can block on a hung daemon.

A FUSE request that the daemon has read cannot be interrupted, not even by `SIGKILL`. So `dev up` probes a mount from a child process, and
`dev down` aborts the mounts before it waits for killed clients.

The first version removed whatever was mounted on `DIR/mnt/K` before it started a client. That hid the error for a busy mount point, and
could have removed a user's own mount. Only `fuse.capfs` mounts are removed now.

## Cleanup after a killed test

A destructor does not run after `SIGKILL`, and CTest kills the descendants of a test that times out. The fixture therefore starts a script
outside the test's process tree. It waits for the end of a pipe that the test and its running `dev` commands hold. It also has a timeout,
because a test that hangs in a FUSE request never closes the pipe.
