# Tracepoints that only observe

**Problem:** A FUSE request does not show whether it is from io_uring, has `RWF_APPEND`, or has pinned pages of a mapping, and no request shows the removal of a pinned page. The daemon guessed from the caller's memory, which the caller can change (KB1, KB45, KB178, KB191, KB192, KB310).

**Design:** `src/fuse/tracing/tracepoints.bpf.c` is embedded in the binary and relocated by libbpf. It has the licences Apache-2.0 or GPL-2.0, because the kernel requires that for reading its structures.
`fuse_request_send` writes a context for each direct transfer to an array that the daemon maps, so a lookup needs no system call and no deletion. Three more programs run only while a file with an `O_RDWR` descriptor has had a page read.

Options for pinned pages:

| Option | Result |
|---|---|
| Report each removal of a pinned page | The prototype. It fails the reads that the daemon repairs, and would fail a `write` from a mapping, whose pin changes nothing |
| Compare hashes of the page at its write-back and when it is freed | Written, and accepted by the verifier, but never run. It needs `vmemmap_base`, which a kernel without `CONFIG_KALLSYMS_ALL` does not list |
| Test the dirty flag of the removed page | Chosen. A removed page is clean, and whoever writes through a pin marks it dirty before unpinning |
| End the exemption of a repaired read at `fuse_request_end` | Not built: the kernel dirties and unpins later. The exemption lasts until the thread's `syscr` changes |

**Without BPF privileges or BTF:** The mount logs a warning. Refusing it would exclude whole kernels for one rare call pattern. Calls that the daemon sees but cannot check are refused.

**Cost:** Loading an earlier version of the object took 65 ms, in one run on a shared machine.
