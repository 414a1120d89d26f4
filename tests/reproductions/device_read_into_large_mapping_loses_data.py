#!/usr/bin/env python3
"""One process fills a shared mapping that exceeds the page budget with O_DIRECT reads from a loop device.

Nothing else uses the cluster. Correct: after msync and fsync, the other mount reads the device's bytes.
"""
import mmap
import os

from harness import Cluster, Result, compare_values, run_command, run_reproduction

MIB = 1 << 20
# The budget is 200 MiB for each second of the lease. It ends inside a read.
LEASE_SECONDS, OUTPUT_SIZE = 10, 2200 * MIB
CONTENT = b"compressible...\n" * (8 * MIB // 16)


def check_behavior(cluster: Cluster) -> Result:
    image = cluster.base_directory / "image"
    image.write_bytes(CONTENT)
    device = run_command("losetup", "--find", "--show", "--read-only", image).stdout.strip()
    source = os.open(device, os.O_RDONLY | os.O_DIRECT)
    # The device ends with its last descriptor.
    run_command("losetup", "--detach", device)
    output = os.open(cluster.mounts[0] / "output", os.O_RDWR | os.O_CREAT)
    os.ftruncate(output, OUTPUT_SIZE)
    offsets = range(0, OUTPUT_SIZE, len(CONTENT))
    with mmap.mmap(output, OUTPUT_SIZE) as mapping, memoryview(mapping) as view:
        counts = {os.preadv(source, [view[offset:offset + len(CONTENT)]], 0) for offset in offsets}
        mapping.flush()
    os.fsync(output)
    with open(cluster.mounts[1] / "output", "rb") as file:
        wrong_offsets = [offset for offset in offsets if file.read(len(CONTENT)) != CONTENT]
    return compare_values(({len(CONTENT)}, []), (counts, wrong_offsets))


run_reproduction(check_behavior, "--shards", "1", "--cache-size", "128MiB", "--compression", "on", "--lease", f"{LEASE_SECONDS}s")
