# KB148: A listing skipped entries after a failed `getdents`

**Found by:** an independent test of the kernel interface, run by a model.

**How it showed:** A loop like that of `rm -r` repeated a `getdents` after `EINTR`, and missed 203 of 3,000 files without an error.

**Cause:** READDIR took the handle's listing, and put it back only after a successful reply. The next request built a new listing and used the old
index in it.

**Fix:** The handle keeps its listing, and requests share it. A page is appended only if no other request has extended the listing meanwhile.

**Cost:** None.

**Test:** `repeated_getdents_skips_entries.py`.
