#!/usr/bin/env python3
"""H6, H2: below 5% of available space, the servers purge unexpired trash entries only until more is available.

Each data server has a sparse ext4 image of 200 GiB, of which a preallocated file leaves a little over 5%.
The trash has 300 files of 1 MiB. A write then takes the available space 3 MiB below 5%. It is correct if at least
half of the entries can still be restored after 30 s. The trigger is the default --garbage-retention, because of
which a purge frees no space for 5 minutes. WITHOUT_TRIGGER=1 sets it to 0.

With CASE=default, only the 20 oldest entries have a --trash-retention, and the shortage lasts for 150 s. Then a few of
the other entries must go, the oldest first and not within a minute, and `status` must name the trash's size.
"""
# Slow: the shortage lasts for minutes
# Variant: CASE=default
import os
import signal
import time

from harness import (CAPFS, Cluster, Result, compare_values, require_condition, run_command, run_reproduction, wait_until,
                     write_synced)
from support_operations import run_administrator_command
from support_trash import list_trash

MIB = 1 << 20
RESERVED_MIB = 256
ENTRY_COUNT = 300
EXPLICIT_COUNT = 20 if os.environ.get("CASE") == "default" else ENTRY_COUNT


def get_margin_mib(mount_point):
    """Returns the available space above 5% of the total."""
    space = os.statvfs(mount_point)
    return (space.f_bavail - space.f_blocks / 20) * space.f_frsize / MIB


def move_state_to_large_disk(cluster, name, margin_mib):
    state_directory = cluster.get_state_directory(name)
    image_path = cluster.base_directory / f"{name}.image"
    cluster.stop_process(name, signal.SIGTERM)
    run_command("truncate", "-s", "200G", image_path)
    run_command("mkfs.ext4", "-q", "-m", "0", "-N", "8192", "-J", "size=16", "-d", state_directory, image_path)
    run_command("mount", "-o", "loop", image_path, state_directory)
    filler_size = int((get_margin_mib(state_directory) - RESERVED_MIB - margin_mib) * MIB)
    run_command("fallocate", "-l", str(filler_size), state_directory / "filler")
    cluster.start_process(name)
    require_condition(wait_until(cluster.is_healthy, 60), f"not healthy after the restart of {name}")


def check_early_purge(cluster, jobs, start_time):
    def list_purged_indices():
        return sorted(set(range(ENTRY_COUNT)) - {int(row["path"].split("-")[-1]) for row in list_trash(jobs)})

    message = f"the trash has about {ENTRY_COUNT * MIB / 1e6:.1f} MB"
    has_message = wait_until(lambda: message in run_administrator_command(cluster, "status", check=False).stdout, 40)
    wait_until(lambda: time.sleep(1) or list_purged_indices(), 150)
    has_waited = time.monotonic() - start_time >= 60
    # The freed chunks are still retained when a second purge would be due.
    time.sleep(80)
    indices = list_purged_indices()
    print(f"purged_indices={indices}")
    is_minimal = 1 <= len(indices) <= 8 and indices == list(range(EXPLICIT_COUNT, EXPLICIT_COUNT + len(indices)))
    return compare_values({"has_message": True, "has_waited": True, "is_minimal": True},
                          {"has_message": has_message, "has_waited": has_waited, "is_minimal": is_minimal})


def check_behavior(cluster: Cluster) -> Result:
    for index in range(3):
        move_state_to_large_disk(cluster, f"data-{index}", ENTRY_COUNT + 60)
    jobs = cluster.mounts[0] / "jobs"
    jobs.mkdir()
    run_command(CAPFS, "policy", "set", jobs, "--trash-retention", "7d")
    for index in range(ENTRY_COUNT):
        write_synced(jobs / f"result-{index}", os.urandom(MIB))
        if index == EXPLICIT_COUNT:
            run_command(CAPFS, "policy", "set", jobs, "--no-trash")
        if index < EXPLICIT_COUNT:
            (jobs / f"result-{index}").unlink()
        else:
            run_command(CAPFS, "remove", jobs / f"result-{index}")
    time.sleep(5)
    margin_mib = get_margin_mib(jobs)
    require_condition(0 < margin_mib < 200 and len(list_trash(jobs)) == ENTRY_COUNT, f"margin_mib={margin_mib}")
    start_time = time.monotonic()
    write_synced(jobs / "new", os.urandom(int((margin_mib + 3) * MIB)))
    if EXPLICIT_COUNT < ENTRY_COUNT:
        return check_early_purge(cluster, jobs, start_time)
    for _ in range(10):
        time.sleep(3)
        print(f"margin_mib={get_margin_mib(jobs):.1f} entry_count={len(list_trash(jobs))}")
    entry_count = len(list_trash(jobs))
    return Result(entry_count >= ENTRY_COUNT // 2, f"at least {ENTRY_COUNT // 2} of {ENTRY_COUNT} entries", entry_count)


run_reproduction(check_behavior, *(["--garbage-retention", "0s"] if os.environ.get("WITHOUT_TRIGGER") else []),
                 timeout_seconds=480)
