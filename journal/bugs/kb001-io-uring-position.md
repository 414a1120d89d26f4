# KB1: io_uring at the offset -1 does not advance the position

**Found by:** The project itself; see [refused calls](../refused-calls.md).

**Symptom:** The next `write` overwrote the transfer's bytes, and the next `read` repeated them. Only a second ring transfer was refused, and the tests accepted that.

**Cause:** `fuse_direct_IO` advances a copy of the offset. The request does not say that it is from io_uring, or that the offset was -1.

**Fix:** A design review by a model found that io_uring polls for exactly `POLLIN` or `POLLOUT` before each non-blocking attempt. That marks the handle before any effect, and each of its transfers is then compared with the ring's entries.
The entries are also copied at the submission's probe: the delay makes it likely that a slot is reused, which would refuse an explicit offset 0. A descriptor with `O_NONBLOCK` gets no probe, so its callers' stacks are read, and io_uring is refused.
A worker sends no probe for the next entry of a chain, or through overlayfs. The first version missed those. The daemon now recognizes a worker by its thread's name, which replaces the table of repeated offsets.

**Cost:** 23 ms for each direct io_uring transfer, and 1.4 ms with `IOSQE_ASYNC`, in one run at a load average near 60 on 32 cores. fio made 36 transfers per second. The review measured 11 ms without the stack reads of the probes, and 55 to 430 µs before. Each direct transfer with `O_NONBLOCK`, which Go sets, needs a stack read: 103 instead of 23 µs for 4 KiB. Each `poll` is a request.

**Tests:** `MountTest.IoUringAtTheCurrentPositionFailsWithoutAnEffect` and `UnreadableRingNeverWritesAtTheCurrentPosition`, which replace two weaker tests, and `io_uring_position_is_not_advanced.py`.

**Wrong guess:** that the stack has the frame `fuse_direct_IO`. Linux 7.3 calls it `__fuse_direct_IO`, and nothing was refused.

**Second fix:** An explicit entry admitted every transfer in its range, and an append needed no entry, so a deferred entry with the offset -1 passed once its slot was reused. A transfer at the position now needs an explicit entry that can send a request of exactly its offset and size.
A write to an `O_APPEND` descriptor needs an explicit entry too, which refuses each one from a ring with `IORING_SETUP_NO_MMAP`. The tests are `linked_io_uring_write_keeps_position.py` and `linked_io_uring_append_keeps_position.py`.

**Open in 0.4.0:** such a lost entry while an explicit one has the same offset and either the same size or a vector, or for an append any offset; `linked_io_uring_write_matches_other_entry.py` shows it. The two requests are then identical. A lost entry with `RWF_APPEND` is missed too, and hidden callers are not checked.
Refusing every transfer at the position would be exact, but would refuse the explicit offset 0. `io_kiocb_update_pos` replaces the offset -1 before the first request and keeps the result, so a repetition after `EAGAIN` shows nothing either.
`kiocb_done` assigns the position only for the offset -1, so a marker in the position would show it, but only after the effect, and other threads could use the marker. A BPF program on `fuse_direct_io` could read the request's flag and its buffer; that was not built.

**Fix in 0.5.0:** The mount tests the kernel on a private FUSE mount (`probe_ring_offsets`). Where the offset advances, nothing is checked, so Node.js with io_uring works (KB336; run once with libuv 1.46, which the tests do not require).
Elsewhere [a tracepoint](../tracepoints.md) shows the offset -1 and each repetition; without it, all direct io_uring transfers are refused. The ring readers and the answers to `POLL` are deleted.
A contended append at the offset -1 fails once with `EBUSY`, because nothing could correct its position (`contended_ring_append_leaves_wrong_position.py`). `MountTest.IoUringAtTheCurrentPositionIsExactOrHasNoEffect` replaces the two tests that required a refusal.

**Failed attempt for hidden callers without tracepoints.** A prototype counted each `POLL` for exactly `POLLIN` or `POLLOUT`, and refused one later transfer of that descriptor for each.
It refused a simple write at the offset -1, but also the plain `write` that followed, and missed a descriptor with `O_NONBLOCK`. With a second thread on the descriptor, it admitted 5 of 10 ring writes, and refused 1,216 of 2,000 `pwrite` calls.
A hidden caller's request has no thread ID, so nothing matches a `POLL` with its transfer, and io_uring polls again for each repetition. It was not kept.

| Other option | Result |
|---|---|
| Refuse the mount | It already needs `--allow-stale-end-of-file`, unless a security module hides single callers |
| Refuse a hidden caller's transfer at a repeated offset | Not built: it would fail each program that rewrites a header with `pwrite` |

`hidden_ring_transfer_is_not_refused.py` is the expected failure. The development machine's kernel advances the position, so the script checks the refusal, and not the loss.
