# KB608: a spooled file loses attributes, and refuses unaligned direct reads

**Found by** an independent test, run by a model.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `tar -x --xattrs` lost `security.capability` | The final pass wrote after `setxattr`, and each write removes that attribute | `setxattr` first copies the spool, so only later changes are written. On another mount it gives `EBUSY` until the final pass | `spool_removes_file_capability.py` |
| Another mount's `utimensat` had no effect | The spool file's time always won | A release of `kBuffer` commits the spool's time. A later report with another time replaces it, until the spool's time changes | `spool_discards_time_of_other_mount.py` |
| An unaligned `O_DIRECT` read gave `EINVAL` | Passthrough gives the reader's flags to the spool file | The daemon answers the reads of such a descriptor from the spool file | `spool_refuses_unaligned_direct_read.py` |

**Rejected.** Exempting the copier's writes from the removal: the kernel remembers that an inode has no capability, and does not learn of another mount's `setxattr`. A later write would then keep the privilege.

**Costs.** A revoke of a spooled file has one more commit. `O_DIRECT` reads of such a file are FUSE round trips, and `splice` from that descriptor [fails](kb844-spool-fails-sendfile.md) once `fcntl` has cleared the flag.
If `fcntl` sets the flag after the open, the kernel still requires alignment.
