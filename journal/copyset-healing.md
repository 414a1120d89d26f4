# Copysets: who finishes a write, and one rule for all repair

## Problem

With three data servers, every copyset contains the failed one, so "retry on another copyset" does not
help. Repair must also not miss a write that is acknowledged while it runs, or one that is acknowledged
but not committed yet, which no extent map lists. And no server can tell whether its own disk is an old
copy.

## The write

| Option | Assessment |
|---|---|
| The client names an epoch, and members refuse any other | Each epoch change fails every write in flight, and each is uploaded again. Not built. |
| Members refuse an older epoch, and the primary resends | The client uploads once, but the forwards repeat. Not built. |
| Members always store, and reply with their epoch after the sync | Chosen. Nothing is sent twice. A copy counts only once the primary has reached that epoch. |

Because the epoch is read after the chunk is indexed, a listing need not wait for writes in flight.

## Repair

The first sketch logged a state for each member (out, backfilling, complete) and copied from one complete
source. It fails after a total power loss, when nobody is complete. A majority of sources is not enough
either: a degraded write is on two of three members, and one of those may return empty.

The chosen rule is symmetric. Whenever a member joins, every active member copies what it lacks from
every other. Progress is reported in heartbeats and is not logged, because a restart must discard it
anyway. A replaced member that returns hands over what the others lack before it deletes anything, so
replacement needs no proof that the sources were sufficient. The shards' lists of referenced chunks
detect the case in which every active member lacks a chunk.

The cost is a listing of the copyset by every member at each join, even after a pause of one second.

The fence is persisted, but safety does not depend on it: an old disk has an old fence. What protects
a listing is that a new process stores nothing until a logged map names its boot ID. So a full disk can
still be a source.

Replacement at first needed only one member that was up. The whole-system simulation then found reads
that failed after the loss of a single disk: both intact members were down and were replaced, and the
empty members all answered that the chunk did not exist. The data returned with the replaced servers,
but the reader should have waited. A member is now removed only while another is complete.

Scrubbing was first paced in bytes. Seed 2221 of the random fault test, at that commit, left bit rot
undetected for two scrub intervals: the scrubber had read large garbage chunks, and after their
collection it paid that debt off at the much lower rate of what remained. It is now paced in chunks,
with a separate limit on bytes.

## Measurements

A cluster of three metadata and three data servers on one loaded machine, through real mounts. Each
row is one run on each of the three servers.

| Event | Time |
|---|---|
| 8 MiB write and fsync, no fault (six runs) | 33 to 55 ms |
| The same, just after `SIGKILL` of a data server | 37 to 55 ms |
| The same, just after `SIGSTOP` | 601 to 624 ms |
| 8 MiB read while the server is still stopped | 24 to 242 ms |
| Healthy again after `SIGCONT` | 0.05 to 0.23 s |

A server that restarted with an empty disk had its 1.1 GiB back in 1.7 s. A deleted 1 GiB file left the
disks in 3.5 s. An idle data server used one 10 ms tick of CPU in 10 s.

## Do the tests see a missing safeguard?

Each was removed in turn from the product code.

| Removed | A test that failed |
|---|---|
| the sync before the acknowledgement; the directory sync | `DegradedWritesSurviveTotalPowerLossAndOneLostDisk` |
| verification of unsynced records at start-up | `CrashAtEveryDiskOperationKeepsTheIndexTruthful` |
| the sync before hole punching | none at first; now `PowerLossDuringDeletionLeavesNoSlotThatDescribesAHole` |
| the epoch check on a member's reply | `WriteThatSpansABackfillReachesTheNewMember` |
| the write quorum | `MinorityTakesNoWrites` |
| reconciliation before a disk counts as a replica | `OldDiskCatchesUpAndDropsItsGarbage` |
| the union of inventories, leaving the shards' lists | `BackfillCoversSeveralPagesAndUncommittedChunks` |
| the incarnation check | `RecreatedMetadataCannotCollectTheOldChunks` |
| the CRC32C on forwarded data | `MemberRefusesChunkThatWasCorruptedWhileForwarded` |
| the handover by a replaced server | `ReplacedServerReturnsTheOnlyCopy` |

The 24 default seeds of the random fault test did not catch the missing epoch check. Only the scripted
interleaving did.
