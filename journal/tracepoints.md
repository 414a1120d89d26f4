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
Three alternating runs on a loaded machine, in µs:

| Call | 0.4.0 | With tracepoints |
|---|---|---|
| io_uring read of 4 KiB | 13,429, 15,030, 11,440 | 15, 19, 43 |
| `pread` of 4 KiB | 14, 12, 38 | 12, 14, 35 |
| The same beside a writable mapping | 126, 113, 157 | 27, 25, 25 |
| The first fault of a writable mapping, which attaches the programs | 156, 222, 273 | 4,936, 7,685, 8,133 |
| Allocating and freeing 1,000 pages of tmpfs beside that mapping | 837, 1,039, 1,337 | 955, 1,071, 1,091 |

The cost for each page is below the noise. Other mounts of the machine may have had their programs attached in both columns.

**Stock kernels:** Debian's 6.18.15 has the io_uring bug. Six scripts of KB1, KB45, KB191 and KB192 passed on it, with the offset -1 refused. No older kernel was run.
