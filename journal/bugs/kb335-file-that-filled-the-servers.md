# KB335: no other mount could remove the file that filled the servers (partly fixed)

**Cause.** A removal revokes the writer's bits, and the writer cannot flush without space. `usage` showed nothing, because a flush committed all segments or none.

**Fix.**
- The writer suspends `kName` and sets `permits_removal` in its `NoSpaceReport`. The shard then runs a waiting request that lowers the link count, although the revoke is outstanding.
  The writer discards its data only if nobody has the file open. A rename of the file still fails, because it promises that the source is saved.
- The flush of a closed file commits its durable segments, so `usage` counts them.
- The retry delay of a refused chunk doubles from 0.1 to 1 s.

**Cost.** A removal takes up to 5 s, or 10 s behind another request. The writer's mount can show the old link count for one round trip. The first upload after space returns is up to 1 s later.

**Open, not attempted.** A truncation by another mount; a removal that is a transaction, whose lock does not tell a removal from a rename; the file's name in `status`.
The effects on `usage` and on the retry rate have no test of their own.

**Tests.** `other_mount_cannot_remove_file_that_filled_servers.py`, and `FullServersTest.*OtherClientRemoves*`.
