# Tracepoints that only observe

**Problem:** A FUSE request does not show whether it is from io_uring, has `RWF_APPEND`, or has pinned pages of a mapping. The daemon guessed from the caller's memory, which the caller can change (KB1, KB178, KB191, KB192, KB310).

**Design:** `src/fuse/tracing/transfer_tracer.bpf.c` is embedded in the binary and relocated by libbpf. It has the licences Apache-2.0 or GPL-2.0, because the kernel requires that for reading its structures.
`fuse_request_send` writes a context for each direct transfer to an array that the daemon maps, so a lookup needs no system call and no deletion.

**Failed attempt:** A pinned page without a mapping was taken for a driver's page, so an asynchronous read was accepted if an invalidation had removed a page between its pin and its request. That happened under load. A removed page has `PG_uptodate`, and a driver's page lacks it.

**Without BPF privileges or BTF:** The mount logs a warning. Refusing it would exclude whole kernels for one rare call pattern. Calls that the daemon sees but cannot check are refused; `unverified_ring_transfer_takes_effect.py` denies it `bpf` and `io_uring_setup`.

**Cost:** Loading an earlier version of the object took 65 ms, in one run on a shared machine.
Three alternating runs on a loaded machine, in µs:

| Call | 0.4.0 | With tracepoints |
|---|---|---|
| io_uring read of 4 KiB | 13,429, 15,030, 11,440 | 15, 19, 43 |
| `pread` of 4 KiB | 14, 12, 38 | 12, 14, 35 |
| The same beside a writable mapping | 126, 113, 157 | 27, 25, 25 |

**Stock kernels:** Debian's 6.18.15 has the io_uring bug. An earlier version of these programs passed six scripts of KB1, KB45, KB191 and KB192 on it, with the offset -1 refused. No older kernel was run.
