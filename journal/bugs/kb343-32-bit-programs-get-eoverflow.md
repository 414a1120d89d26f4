# KB343: a 32-bit program gets EOVERFLOW from stat and readdir

**Found by:** A test of common programs, run by a model.

**Symptom:** Without large file support, both calls fail in each directory outside shard 0.

**Cause:** `st_ino` is the inode ID, whose upper 16 bits name the shard.

**Fix:** None. These options were compared by reading the code, and none was built:

| Option | Result |
|---|---|
| Report the low 32 bits | They collide once a shard has allocated 2^32 IDs divided by the shard count, and `cp -a`, `tar` and `du` then take two files for one. The read gate, the file leases, the mapped buffers, the scan of working directories and `capfs inspect` also take `st_ino` for the ID, so each would need a reverse map |
| Truncate only for a 32-bit caller | The kernel caches one inode number for all callers |

**Test:** `program_of_32_bits_gets_overflow.py`, an expected failure.
