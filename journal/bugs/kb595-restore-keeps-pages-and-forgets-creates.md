# KB595: a restore left sealed pages, and forgot lost creates

**Found by** an independent test, run by a model. After a restore of the metadata, an old mapping of a sealed file returned bytes that the file no longer had. After a restore with data, 20 lost creates gave `ENOENT`.

**Causes.** A mount keeps sealed pages without a lease, and did not remove them when a restored shard refused it. The restore copied the marker of lost creates as a plain file, and no request could make a directory incomplete.

**Fixes.** That refusal has its own error code, at which the mount removes the sealed pages of the shard. Doing so at every refusal would have given running programs `SIGBUS` during a key rotation.
A create can now add the marker as the shard does at an eviction, which uses the same plan. The restore does that after a directory's last entry, and publishes it with a rename that permits an incomplete source.
That replaces the link and removal by which it published an incomplete file.

**Remainder.** A mount that cannot reach the restored servers keeps its sealed pages until it can.

**Tests.** `restore_leaves_sealed_pages.py`, `restore_forgets_lost_creates.py` and `DataBackupTest.DirectoryWithUnloggedCreatesGetsTheMarker`, which also restores such a directory as the root.
