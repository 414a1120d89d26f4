# Scans over deleted keys

## Problem

A seek in RocksDB passes every tombstone before the first live key. Removing a large directory, or
draining any queue in the store, repeats "find the first key, delete it", which is quadratic.

## Options

Draining 10,000 keys from the front of a range, three rounds, alternating, on a 32-core virtual
machine with a load average near 50:

| Option | Time |
|---|---|
| `iterate_upper_bound` only | 14,880, 16,104, 16,633 ms |
| Also remember the empty prefix of a range once a seek passes more than 32 tombstones | 180, 190, 185 ms |

The bound keeps a scan out of the tombstones of other ranges, but not out of its own. Compaction
triggered by deletions is enabled too; it was not measured by itself, and cannot help while the
tombstones are in the memtable.

## Choice

`EmptyRangeCache`, with at most 4,096 ranges. A write inside a range shortens it. Tombstones that lie
after the first live key of a scan are still passed one by one until they are compacted.
