# KB551: a waiting read into a mapping leaves zeros after a takeover

Found by an independent test, run by a model, and by a review of the code. `read`, `msync` and `fsync` succeeded, and every mount read up to 1 MiB of zeros.

A direct READ pins its pages before it is sent. The drain removed them from the file, and the successor repeated the READ. Its new tracer had no `TransferContext` for the request, and it knew no mapped file,
so it skipped the inspection of the caller, and the kernel filled the removed pages.

| Option | Result |
|---|---|
| Let the drain wait for such a READ | Not built. It can wait for another client for a whole lease, and a crash waits for nothing |
| Only inspect each inherited READ | Not enough. The READ may be the second of its call, and the inspection would have stored its bytes at the start of the buffer. Waiting io_uring transfers would still be refused |
| Keep the tracer's map for the life of the mount | Chosen. The supervisor loads the tracers before it forks. A takeover passes the map and the link, and the successor attaches its own program to that map before it closes the old link |

Without tracepoints, or if the request's slot was reused, the successor assumes the worst: each restored `O_RDWR` descriptor counts as mapped, and each thread's first READ of a restored handle may continue a call.
In a process with several threads, the position of such a call is unknown, so a `read` of 1 MiB or more into a mapping is refused once.

The cost: until the restored `O_RDWR` descriptors are closed, direct reads of 1 MiB are inspected, at about 0.1 ms each. A restart no longer loads BPF programs.

`takeover_loses_blocked_read_into_mapping.py` had 256 pages of zeros with 0.5.0, and has none. `takeover_loses_read_into_mapping.py` made 297 intact copies in 15 takeovers and 5 crashes, with 2 errors and no wrong copy.
