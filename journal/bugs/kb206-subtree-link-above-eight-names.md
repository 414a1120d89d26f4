# KB206: on a subtree mount, link of a file that once had more than 8 names gave ENOENT

**Found by:** An independent test of access control, run by a model.

**How it showed:** A file had 12 cached names and lost all but one. `link` of that name failed on every attempt for 4 or 5 of 12 files.

**Cause:** The fix of KB85 keeps 8 link hints. The kernel had the remaining name cached, so no lookup recorded it again, and the daemon turned the
shard's refusal into `ENOENT`, which the kernel does not repeat.

**Fix:** If the client has dropped a hint of the file, a thread's first such refusal is answered with `ESTALE`. The kernel looks the path up again,
which records the hint. A second refusal gives `ENOENT`.

**Rejected:** Keeping every name as a hint: its memory and search time have no bound, and it does not know which names other mounts have removed. The
first fix repeated every refusal on a subtree mount. A second independent test showed that 1% of links then gave `ESTALE` while another mount kept
replacing the source.

**Cost:** Such a failing `link` is sent twice. If the repetition finds another file with dropped hints, and that is removed too, the call gives
`ESTALE` instead of `ENOENT`.

**Test:** `subtree_link_of_ninth_name_returns_enoent.py`, `subtree_link_of_removed_source_gets_estale.py`.
