# KB16: a mounted image mixes two versions

**Found by:** The project's own notes. The manual told users to replace images by `rename`.

**Symptom:** After another client had overwritten an image, the mounted file system combined its cached blocks with blocks of the new version, and a loop device wrote into the new version.

**Cause:** No revoke reaches the caches above a loop device or a file-backed EROFS mount, and their descriptor followed each change.

**Fix:** The client counts the changes of a file's data version that arrive while it has no `kWrite`. A *pinned* handle fails once that count differs from its value at the open.
`ImageGuard` pins the handles of attachments, which it recognizes by the caller's kernel stack:

| Attachment | Inspected request |
|---|---|
| Loop device | The `STATFS` that the driver sends for its backing file. It names no handle, so the caller's handles are pinned, or all if it has opened none |
| EROFS | A `READ` that returns its superblock, and each later `OPEN` of that node |
| EROFS with `fsoffset`, or its additional device | An `OPEN` by root of a file of at least 16 MiB in whole sectors |

A pinned handle can read the page cache without a request. So while such a handle is outdated, the node gets no pages, and new descriptors have `direct_io`.

| Option | Outcome |
|---|---|
| Pin every handle | Not built: a descriptor must follow changes |
| A private node for the attachment | Not built: a loop device is attached after the open, and the size and write paths assume one node for each file |
| Recognize a kernel worker at each `READ` | Not built: cached pages send no request, and EROFS reads in the job's thread |
| Inspect each `OPEN` of a file of at least 1 MiB in whole sectors | `open` and `close` took 127 µs instead of 27 (median of 2,000, on a loaded machine), so the limit became 16 MiB |
| Look for the superblock only in page reads | Failed the test: on Linux 7.3, EROFS reads it directly through a handle with `direct_io` |

**Cost:** A map entry for each handle, and about 100 µs for each inspected request.

**Tests:** `mounted_image_mixes_versions.py`. Without the fix, the loop device wrote into the new version, and each overwritten image returned new data and metadata.
A truncated image gave `EIO` before too, because Linux 7.3 fails a short read. Some older kernels fill it with zeros (from memory of their source; not run).

**Later:** [KB375](kb375-missed-attachment-mixes-versions.md) covers the attachments that send none of these requests.
