# KB552: a new daemon forgets the removed pinned pages

Found by a review of the code, and shown by an independent test, run by a model. An `O_DIRECT` read from a slow device into a shared mapping spanned a takeover or a crash. `fsync` succeeded, and 600 of 600 pages were zeros.

The `PinTracer`'s table of removed pages ended with its daemon, and a crashed daemon's watchdog removed pages while no program was attached.

| Option for a takeover | Result |
|---|---|
| The drain waits until no removed page is pinned | Not built. One registered io_uring buffer would prevent every takeover |
| The drain marks those pages as lost after a second | Not built. A pin that only reads, such as that of a slow `O_DIRECT` write, would make a synced file incomplete |
| Pass the maps and the attached links | Chosen. There is no gap, and only a page that is really written is lost. The drain waits only for a loss that the daemon has taken from the map and not yet given to its client |

The links of a crashed daemon end with it. So its watchdog attaches the programs before it invalidates, and counts each node with a removed pinned page as having lost a store: its `O_RDWR` descriptors fail, and it does not count as synced.
That is more cautious than a takeover, and also hits a pin that only reads. A successor that cannot load BPF programs is refused if the old daemon has them.

`takeover_loses_device_read_into_mapping.py` runs both faults. `fsync` and the other mount's read now give `EIO`, as without a replacement (KB45).
