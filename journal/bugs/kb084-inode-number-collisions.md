# KB84: the low 32 bits of inode numbers collide across shards

**Found by:** An independent test with ordinary programs, run by a model.

**Symptom:** `cpio -H newc` gave 36 of 60 hard-linked files the content of other files.

**Cause:** Every shard counted from the same value, and the shard's number is in the upper 16 bits.

**Fix:** From format 5 on, a shard skips to the bit reversal of its number before it reserves an ID for a directory. With N shards, the low bits differ for about the first 2^32 / N inodes of each.
A permuted `st_ino` would also cover existing files, but the daemon and the commands compare inode numbers in many places.

**Cost:** None.

**Tests:** `cpio_merges_files_of_different_shards.py`, `LowBitsOfInodeIdsDifferAcrossShards`.

**Remains:** inodes that were created before the upgrade keep their numbers.
