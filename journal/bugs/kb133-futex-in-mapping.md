# KB133: `futex` in a shared mapping fails with `EFAULT`

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** `futex` rarely failed while another process mapped the file.

**Cause:** `get_futex_key` takes a reference to the page, and returns `EFAULT` if the page has left its file by then. For a `direct_io` descriptor, `fuse_file_mmap` removes all pages of the file with `invalidate_inode_pages2`. Neither function sends a request of its own. They were read in copies that are older than Linux 7.3.

**Fix:** None. The daemon sees only the write-back of a dirty page, and cannot keep that page in its file. A writable descriptor needs `direct_io` for coherence, and a revoke must remove the pages too.

**Tests:** `futex_in_mapping_fails.py`, an expected failure.
