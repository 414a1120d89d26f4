# KB592: a loop device whose descriptor another thread has opened is not pinned

**Found by** an independent test, run by a model.

**Symptom.** A thread attached an image twice, the second time with a descriptor from another thread. After another mount's overwrite, the second device read the new version, and wrote into it.

**Cause.** The loop driver's `STATFS` names no handle. The daemon pinned the handles that the calling thread had opened, if there was any.

**Fix.** The daemon asks the kernel for the attached handles, at that request and at each change; see [KB375](kb375-missed-attachment-mixes-versions.md), also for the options and the cost. If it cannot, it pins every handle of the file that is open at the attachment.
Comparing processes instead of threads would still have been a guess, because a descriptor can be inherited or passed.

**Cost.** Without BPF, a descriptor that was open beside the attached one also fails after another client's change.

**Test.** `loop_device_of_other_thread_mixes_versions.py`, also with `DAEMON=no_bpf`.
