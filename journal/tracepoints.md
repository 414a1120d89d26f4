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

## Pinned pages

`pin_tracer.bpf.c` is attached only while a file with an `O_RDWR` descriptor has had a page read, and for 2 s afterwards. Two scripts passed with it on Debian's 6.12.117, and five on Debian's 7.3.11. The verifier of 6.12 rejected `tp_btf/kfree` for its `const void*` argument, so that program is a `raw_tp`.
`blocked_read_into_mapping_loses_data.py` cannot finish on 6.12: `close` saves the file there, while the script has paused the data servers.

| Option | Result |
|---|---|
| Report each removal of a pinned page | The prototype. It fails the reads that the daemon repairs, and would fail a `write` from a mapping, whose pin changes nothing |
| Compare hashes of the page at its write-back and when it is freed | Written, but never run. It needs `vmemmap_base`, which a kernel without `CONFIG_KALLSYMS_ALL` does not list |
| Test the dirty flag of the removed page | Chosen. A removed page is clean, and whoever writes through a pin marks it dirty before unpinning |
| Exempt each page of a repaired `read`, until the thread's `syscr` changes | Reverted for false `EIO` under load; see below |
| End the exemption at `fuse_request_end` | Not built: the kernel dirties and unpins later |
| Subtract the pins of repaired reads, until `kfree` of their `fuse_io_args` | Chosen |

**Cost:** In six runs at a load average near 70, the first fault of a writable mapping, which attaches the programs, took 4 to 7 ms four times, 107 ms and 494 ms.
Allocating and freeing 40 MiB took 22 to 30 ms of CPU time before that fault, and 24 to 29 ms afterwards. Other mounts of the machine may have had their programs attached in both cases.

The reverted version failed 2 of 3 scripts beside 8 busy loops on 4 cores, and `repaired_read_is_reported_as_lost.py` without them. These causes were found in its code and logs, and were fixed together:

- The kernel also dirties the pages of a read that the daemon refuses, and io_uring repeats that read 128 times. Asynchronous reads had no exemption.
- `process_vm_writev` and `process_vm_readv`, with which the daemon stored the bytes, pin pages too. It now uses `/proc/TID/mem`, which takes plain references.
- A page had one exemption, which the first of two reads into that page ended.
