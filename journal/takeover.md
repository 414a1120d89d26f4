# Replacing a running daemon

**Goal.** A new program or new options reach a mount while its jobs run, and no call fails. [The manual](../docs/kernel-interface.md#takeovers) has the steps.

## Design

A takeover is a [restart](daemon-restart.md) after an exit at a moment when nothing can be lost. The records, the watchdog's `Handover` and `MountRestorer` are the same, so each test of one also tests the other.

| Decision | Rejected | Reason |
|---|---|---|
| New sessions inherit the pins and locks | Continuing the old sessions | That needs their stream and chunk sequences, their waiters and every pin. One `InheritOperation` also serves a crash |
| Only changes are held and awaited. The successor repeats the other requests | Finishing all requests | A lock wait or an open behind another writer has no bound |
| Attempts of 0.25 to 2 s | One hold until the timeout | A held call has kernel locks, which a running change can need |
| The exit requires that the client has no write bit | Tracking dirty pages | A writable page exists only under that bit |
| A WRITE that continues a growing call passes the hold | Holding every WRITE | Another client could append between the requests of one call. The kernel's size tells a continuation from the next call |
| Every mount keeps the records | Only with `--restart`; a dump at the takeover | A mount without a supervisor must be replaceable too, and a dump would be a second copy of that logic |
| An abstract socket, named by the device and the process ID | A socket file in the cache directory | It needs no writable disk, and leaves nothing behind. Both sides check the peer's user |
| The new process becomes the daemon | The supervisor executes the new program | That keeps a systemd unit, but needs a supervisor |
| The records must have the same format | A conversion | No release has another format yet. A refusal loses nothing |

The exit also waits until no caller is traced, the gate's thread is paused, and no thread reads or writes the FUSE device. From the kernel's source: a fatal signal during that copy fails the request with `EIO`.

## Results

On four cores of a machine with a load average of 110 to 250:

| Test | Result |
|---|---|
| `takeover_under_load.py`, 200 takeovers during a handoff | No failed call, wrong byte or duplicated append in 287,000 steps. `capfs dev restart` took a median of 1.0 s, at most 6.0 s |
| `takeover_under_check.py`, 148 takeovers in 420 s | No violation, no failed read or write and no recovery, in 285,000 operations |
| One writer on an idle mount, 10 takeovers | Its longest call took 0.36 to 0.47 s. The drain takes about 10 ms, the restoration 20 ms, and the rest is the watchdog and the daemon's start |
| The same with 30,000 nodes, at a load average of 240 | 0.9 to 1.2 s, and 2.0 s for the first |
| The daemon's CPU time for each small file that is read, in three passes over 4,000; one run each | 200, 77 and 101 µs without the records, and 173, 75 and 104 µs with them. They took 2.7 MB |
| `restart_under_check.py`, 84 crashes in 120 s | No violation, with 96 recoveries |

## Wrong guesses

A rename got `EINTR` once in 120 takeovers. The first guess was a dying thread that took a request after the watchdog's last list. That is possible, and is now handled, but the fault came back once in 200.
The cause was a FUSE_INTERRUPT for an inherited request, from the `ptrace` of an appender. It has that request's resent flag, so the daemon took it for proof that the watchdog had
resent the earlier requests, and cancelled them. Python hid this for `write`, which it repeats. Killing one of two inherited lock waiters shows it every time.

## Missing

| Gap | Next step |
|---|---|
| The mount ends if the new process dies between the old daemon's exit and its first fork | Keep the old supervisor until the mount is restored |
| Each daemon loads its tracers, and opens its cache and its connections, during the pause | Do that before the request |
| A held io_uring append to a contended file got `EBUSY` 3 times in 55 takeovers, presumably because the new tracer has not seen its start | Pass the tracer's maps |
| `--spooled-programs`, and a daemon that is the main process of a container, are refused | Record the spool table; let `capfs-init` adopt the successor |
| Not run under systemd, without privileges, under sanitizers, on another kernel, or between two different builds of the records | |
