# KB766: the removal of many widely cached files causes endless elections

**Found by** a [run on 500 machines](../handoff-after-the-speed-changes.md) with commit e6c7fbd5. No fault is needed.

**Symptom.** `capfs bench opens --clients 2898 --rate 60000 --duration 170s --files 16000` made 10 million cold opens, on 16 shards of five replicas. It then began to remove its files, while its clients still ran.
Within seconds, leaders changed on every shard. Four minutes later, their terms had risen from 2 or 3 to between 51 and 119, and the mounts still hung after seven minutes.
A profile had 27% of its samples in `SessionLeader::start_term`, and 22% in `renew_session`. One shard with 3,000 clients and 650,000 grants repeats it: 249 elections in 180 s.

**Cause.** Nothing bounded a shard's outstanding revokes.

1. The proposal queue counted a removal as one lookup, but it revokes from up to all sessions. The benchmark runs 512 removals at once on each shard, so one command could send hundreds of thousands of revokes.
   At several microseconds each, that step outlasts the election timeout of 0.5 s. This part is from the code and that count, not from a profile.
2. The revokes are in the replicated state. Each successor started timers for all of them in one step, and each renewal examined all of its session's. The acknowledgements overflowed the queue, which a change of leader discards.

**Fix.** [Admission](../../docs/protocol/sessions.md#admission-of-revokes) in the state machine: a waiter's revokes are sent only while fewer than 16,384 are outstanding, and the other waiters are deferred in ticket order.
That one limit bounds a command, a term's start, a renewal, the metrics' scan and the acknowledgements in the queue. The limit is a field of the command, so old logs replay unchanged.
A `LogHolders` step now also costs in proportion to its sessions.

- Inodes with at most 8 holders have twice the limit, so ordinary sharing does not queue behind such a removal.
- The leader admits the oldest deferred waiter after 1 s in any case. Otherwise slow flushes could starve it, and an acknowledgement that depends on it would deadlock.

| Rejected | Because |
|---|---|
| Admission in the leader's proposal queue | A session's stream is ordered, so a held removal would hold its acknowledgements. Transactions, purges and resumed waiters revoke too |
| Starting a term's timers in steps | The first step, the memory and the overflow would remain |

**Cost.** A change to a file or directory with more than 8 holders waits behind all deferred ones of its shard. If dead clients fill the limit, about one such change per second starts until their eviction.
Namespace format 7 gains three fields.

**Measured.** [At full size](../removal-at-full-size.md), one shard had no election instead of 249, and the removal took 25 s. With 300 clients and 305,000 revokes, on an overloaded machine, the removal took 12 s, and the longest command 72 ms of CPU time.
Another run, at a load average near 40 on 8 cores, took 36 s and had one election, whose cause is unknown. The successor finished the removal.

**Test.** `RevokeAdmissionTest.*`, `DeferredRevokes/RandomStateTest.*`, `Simulation.DeferredRevokes`, `CapabilityModel.*` with `DEFERRED_REVOKES`, and the mutation `admit-all-revokes`.
`removal_of_widely_cached_files_causes_elections.py` has the full size, and needs 12 cores.
