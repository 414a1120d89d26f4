# KB345: costs that grow with the machine

## Each extension of a mapped file scans all threads

**Symptom:** Beside 2,000 idle threads, a process that extended its mapped file by 100 bytes needed 85 ms per step, and 1.6 ms for whole pages (medians of 60, on a loaded machine).

**Cause:** A reader may hold the removed last page and copy its zero padding up to the new size. The reader barrier waits for such readers, and finds them in `/proc`.

**Fix:** A truncation appends zeros. A reader that holds the old page and loads the new size has a call that spans the truncation, so those zeros are a correct result. The barrier is postponed until the file grows in another way.
A revoke between the size check and the truncation ends the exemption, because another client may have appended. A step now takes 8 ms, against 1.3: the page is still written back, removed and read again.

| Other option | Why it was not built |
|---|---|
| No barrier if the file has one descriptor | A child or another thread can read through it |
| Evict the page with `POSIX_FADV_DONTNEED`, which fails while a reader holds it | It also fails for a mapped page |
| Skip the processes whose CPU time has not changed | A thread that has just been woken with the page has used none |

**Not covered:** Growth by `write`, by `fallocate` or on another mount. `fallocate` removes the padding before it knows whether the hole will exist.

**Test:** `MappedPageTest.ExtensionByTruncationNeedsNoReaderBarrierUntilAppend`.

## A writable mapping slows every mount

[Tracepoints](../tracepoints.md) had removed this cost from small reads. Each daemon still inspected each request of 1 MiB, to learn where its call had started, in case a later request reached a mapping.
The tracepoint now reports that offset, `ki_pos`. Only the mount with the mapping still inspects early, so that a `readv` whose array changes during the call is not cut short. On another mount, that request is refused.

**Test:** `MappedPageTest.WritableMappingOfOtherMountCausesInspectionOnlyOfReadsIntoIt`.
