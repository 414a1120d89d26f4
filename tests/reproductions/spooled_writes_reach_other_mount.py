#!/usr/bin/env python3
"""A spooled file needs no request for a write, and another mount reads exactly its final content.

That includes changes to ranges that were already uploaded, holes, and stores to a mapping after the close.
"""
import ctypes
import os
import random
import subprocess
from pathlib import Path

from harness import (CAPFS, LIBC, Cluster, Result, compare_values, describe_content, get_outcome, run_command,
                     run_reproduction, wait_until, write_synced)
from support_spooling import (DEV_OPTIONS, MIB, SPOOLED_PROGRAM, create_file, generate_bytes, map_file, prepare_directories,
                              read_metric, set_program_name, write_until_copied)

Checks = dict[str, tuple[object, object]]
PUNCH_HOLE_MODE = 3
ZERO_RANGE_MODE = 16


def allocate_range(descriptor: int, mode: int, offset: int, size: int) -> int:
    return int(LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(size)))


def check_small_writes(local: Path, remote: Path) -> Checks:
    content = generate_bytes(3 * MIB)
    request_count = read_metric(local, "capfs_fuse_requests_total")
    descriptor = create_file(local / "small")
    for offset in range(0, len(content), 1024):
        os.write(descriptor, content[offset:offset + 1024])
    request_count = read_metric(local, "capfs_fuse_requests_total") - request_count
    sizes = [(directory / "small").stat().st_size for directory in (local, remote)]
    (remote / "small").chmod(0o600)
    os.link(local / "small", local / "link")
    sizes.append(os.lseek(descriptor, 0, os.SEEK_END))
    mode = os.fstat(descriptor).st_mode & 0o777
    os.write(descriptor, b"tail")
    has_tail = wait_until(lambda: (remote / "small").stat().st_size == len(content) + 4)
    local_content = describe_content(local / "link", content + b"tail")
    os.utime(descriptor, (1000, 1000))
    os.close(descriptor)
    return {"few_requests": (True, request_count < 200), "sizes": ([len(content)] * 3, sizes), "mode": (0o600, mode),
            "remote_size_after_revoke": (True, has_tail),
            "local": ("intact", local_content),
            "remote": ("intact", describe_content(remote / "small", content + b"tail")),
            "time": (1000, (remote / "small").stat().st_mtime),
            "local_after_close": ("intact", describe_content(local / "small", content + b"tail"))}


def check_changes_after_upload(local: Path, remote: Path) -> Checks:
    content = bytearray(generate_bytes(8 * MIB))
    descriptor = create_file(local / "changed")
    is_copied = write_until_copied(local, descriptor, bytes(content))
    os.fsync(descriptor)
    copied_bytes = read_metric(local, "capfs_fuse_spool_copied_bytes_total")
    os.pwrite(descriptor, b"rewritten", 100)
    os.fsync(descriptor)
    copied_bytes = read_metric(local, "capfs_fuse_spool_copied_bytes_total") - copied_bytes
    content[100:109] = b"rewritten"
    statuses = [allocate_range(descriptor, PUNCH_HOLE_MODE, MIB + 5, 2 * MIB),
                allocate_range(descriptor, ZERO_RANGE_MODE, 4 * MIB, 10)]
    content[MIB + 5:3 * MIB + 5] = bytes(2 * MIB)
    content[4 * MIB:4 * MIB + 10] = bytes(10)
    os.ftruncate(descriptor, 7 * MIB + 3)
    os.fsync(descriptor)
    os.truncate(local / "changed", 5 * MIB + 7)
    os.pwrite(descriptor, b"end", 20 * MIB)
    statuses.append(allocate_range(descriptor, 0, 0, 30 * MIB))
    content[5 * MIB + 7:] = bytes(15 * MIB - 7) + b"end" + bytes(10 * MIB - 3)
    data_offset = os.lseek(descriptor, 10 * MIB, os.SEEK_DATA)
    os.close(descriptor)
    return {"early_upload": (True, is_copied), "fallocate": ([0, 0, 0], statuses), "seek": (20 * MIB, data_offset),
            "repeated_bytes": (16384, copied_bytes),
            "changed": ("intact", describe_content(remote / "changed", bytes(content))),
            "sparse": (True, (remote / "changed").stat().st_blocks * 512 < 4 * MIB)}


def check_random_changes(local: Path, remote: Path) -> Checks:
    generator = random.Random(1)
    content = bytearray()
    descriptor = create_file(local / "random")
    for _ in range(1500):
        offset, size = generator.randrange(3 * MIB), generator.randrange(1, generator.choice([100, 9000, 200000]))
        action = generator.choices(["write", "punch", "truncate", "fsync"], [75, 15, 2, 8])[0]
        if action == "write":
            data = generator.randbytes(size)
            os.pwrite(descriptor, data, offset)
            content = content.ljust(offset, b"\0")
            content[offset:offset + size] = data
        elif action == "punch":
            allocate_range(descriptor, PUNCH_HOLE_MODE, offset, size)
            content[offset:offset + size] = bytes(len(content[offset:offset + size]))
        elif action == "truncate":
            os.ftruncate(descriptor, offset)
            content = content[:offset].ljust(offset, b"\0")
        else:
            os.fsync(descriptor)
    os.close(descriptor)
    return {"random": ("intact", describe_content(remote / "random", bytes(content)))}


def check_mapping_after_close(local: Path, remote: Path) -> Checks:
    descriptor = create_file(local / "mapped")
    write_until_copied(local, descriptor, bytes(MIB))
    address = map_file(descriptor, MIB)
    os.close(descriptor)
    with subprocess.Popen(["head", "-c", "5", remote / "mapped"], stdout=subprocess.PIPE) as reader:
        run_command("sync", "--file-system", local)
        exit_status = run_command("timeout", "1", "cat", remote / "mapped", check=False).returncode
        ctypes.memmove(address, b"final", 5)
        LIBC.munmap(ctypes.c_void_p(address), ctypes.c_size_t(MIB))
        return {"reader_waits": (124, exit_status), "mapped": (b"final", reader.communicate()[0])}


def check_other_writers(local: Path, remote: Path) -> Checks:
    descriptor = create_file(local / "shared")
    os.write(descriptor, b"1")
    write_synced(local / "shared", b"2", os.O_APPEND)
    errors = [get_outcome(create_file, local / "shared", os.O_DSYNC)]
    set_program_name("other")
    errors.append(get_outcome(create_file, local / "shared"))
    flush_status = run_command(CAPFS, "flush", remote / "shared", check=False).returncode
    os.close(descriptor)
    write_synced(local / "shared", b"3", os.O_APPEND)
    file_count = read_metric(local, "capfs_fuse_spooled_files_total")
    write_synced(local / "unlisted", b"x")
    set_program_name(SPOOLED_PROGRAM)
    write_synced(local / "synchronous", b"x", os.O_CREAT | os.O_DSYNC)
    write_synced(local / "shared", b"4", os.O_APPEND)
    write_synced(local.parent / "mutable", b"x")
    return {"refusals": (["EBUSY"] * 2, errors), "remote_flush": (1, flush_status),
            "ordinary_path": (file_count, read_metric(local, "capfs_fuse_spooled_files_total")),
            "shared": (b"1234", (remote / "shared").read_bytes())}


def check_set_id_bits(local: Path, _remote: Path) -> Checks:
    descriptor = create_file(local / "program")
    os.fchmod(descriptor, 0o4777)
    subprocess.run(["echo"], stdout=descriptor, user=65534, check=True)
    mode = os.fstat(descriptor).st_mode & 0o7777
    os.close(descriptor)
    return {"mode_after_unprivileged_write": (0o777, mode)}


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    checks: Checks = {}
    for check in (check_small_writes, check_changes_after_upload, check_mapping_after_close, check_other_writers,
                  check_set_id_bits, check_random_changes):
        checks |= check(local, remote)
    checks["spools_end"] = (True, wait_until(lambda: read_metric(local, "capfs_fuse_spool_files") == 0, 60))
    return compare_values({}, {name: values for name, values in checks.items() if values[0] != values[1]})


run_reproduction(check_behavior, *DEV_OPTIONS)
