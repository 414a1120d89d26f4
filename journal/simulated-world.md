# The simulated world is one event queue behind three interfaces

## Problem

Whole clusters must run from a seed, 100,000 times, with the real protocol code. That code sees only
`EventLoop`, `Transport` and `Disk`, so `tests/sim/world/` implements those three.

## Choices

No alternative was built; the reasons are arguments, not measurements.

- **Offloaded work is one event.** Running it on fibers would interleave the disk calls of two jobs,
  but costs a stack per job and complicates sanitizers. Jobs are reordered instead, and a power loss or
  kill can strike at the n-th disk operation inside one. The rest of that job runs against a disk
  that fails every call. Data races between jobs are left to ThreadSanitizer on the real loop.
- **Faults apply to frames, not packets.** A blocked link drops frames, where TCP would stall and
  retransmit, so protocols meet loss on a live connection. Holding frames models the stall.
- **A file is a map of shared extents**, in a visible and a durable version, with the list of changes
  between them. Sparse files and disk copies cost nothing, and a sync costs only what changed. A file
  keeps at most 1,024 unsynced changes; older ones become durable, as through write-back.
- **Unsynced names are dropped independently, except on the same name.** If a dropped
  `rename(a, b)` could be followed by a kept `create(a)`, a synced file would vanish under both names,
  which would report bugs that no journaling file system can cause.
- **A failed sync drops unsynced writes but leaves them visible**, as Linux does, so code that retries
  a sync and trusts the result loses data in the simulator too.

## Measurement

Ten clients that exchange one-byte frames with an echo server ran 11.4 million events at 4.2, 4.2 and 4.5
million events per second, on one core of a busy AMD EPYC virtual machine.

## Wrong guess

The test that a power loss produces all eight combinations of three sectors used 300 rounds and saw
seven. A particular tear together with a kept later write has a probability near 1%, so it now uses 3,000.
A fault test that needs one specific tear needs hundreds of power losses.
