# KB145: on full servers, a removed file lost a write although another mount had it open

Found by an independent test, run by a model. The consumer got `EIO` after space had returned.

**Cause.** The flush discarded the writes of a removed file if this client had no handle. The discard also made an unrelated
`syncfs` fail.

**Fix.** The flush first asks the shard whether another session pins the inode. A discard that nobody can observe is no longer
reported as a loss.

**Cost.** The writes stay buffered until the other mounts have released the inode.

**Tests.** `full_servers_lose_write_to_open_file.py`, `FullServersTest.RemovedFileKeepsItsDataWhileAnotherClientHasItOpen`.
