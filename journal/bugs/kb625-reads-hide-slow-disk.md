# KB625: reads keep a server with a slow disk from being excluded

Found by an independent test, run by a model. One server took 2 s for each sync. With a reader it was never excluded, and without one after 5 s.

A late member is slow only if its throughput is low, so that the bottleneck of a saturated cluster stays. That throughput included reads from the page cache and the scrub.

| Option | Result |
|---|---|
| Count only writes | A server whose link is saturated by readers would be excluded. Not built |
| Count only reads from the device | A device can read fast and sync slowly. Not built |
| Count no read while an append takes 250 ms or more, and never the scrub | Chosen. A server admits a bounded number of reads, so their queue forms before the disk and does not grow into its appends |

Cost: a disk that reads make this slow, and four times slower than its peers, is now excluded too. The other conditions of an exclusion are unchanged.

Tests: `reads_prevent_exclusion_of_slow_disk.py`, and `SlowServerTest.SlowDiskThatServesManyReadsExcludesItsServer`.
