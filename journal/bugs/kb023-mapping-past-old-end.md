# KB23: a mapped page past the old end of file gives `SIGBUS`

**Found by:** The project itself; see [the end of file](../end-of-file.md).

**Symptom:** The first access after another mount's append, to a page past the old end, gave `SIGBUS`.

**Cause:** `filemap_fault` compares the page's index with `i_size` first, and returns `VM_FAULT_SIGBUS` before it looks for a page. FUSE uses that function as its fault handler, so it sends no request.

**Fix:** None for the first seconds. The poll of [KB83](kb083-kernel-uses-old-size.md) updates the size after about 5 s. An `i_size` above the file's size would make the kernel cache zeros, and an exact one would need each append to wait for every mount that has the file open.

**Tests:** `mapping_past_old_end_gives_sigbus.py`, an expected failure.
