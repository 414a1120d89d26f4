#!/usr/bin/env python3
"""Q7: holes do not count for a quota, so a clone of a sparse file that fits needs no call for each MiB of its holes.

The file has 3 MiB of data and a size of 64 GiB. The trigger is a quota of 4 MiB on the destination, which leaves less
than the file's data once that is copied. WITHOUT_TRIGGER=1 sets 64 MiB.
"""
import os

from harness import CAPFS, Cluster, Result, run_command, run_reproduction, write_synced

MAX_CALL_COUNT = 1000


def count_copy_calls(source, target):
    """Copies as `capfs clone` does, and stops after MAX_CALL_COUNT calls."""
    call_count = 0
    with open(source, "rb") as source_file, open(target, "wb") as target_file:
        while call_count < MAX_CALL_COUNT and os.copy_file_range(source_file.fileno(), target_file.fileno(), 1 << 30):
            call_count += 1
    return call_count


def check_behavior(cluster: Cluster) -> Result:
    team, image = cluster.mounts[0] / "team", cluster.mounts[0] / "image"
    team.mkdir()
    limit = "64MiB" if os.environ.get("WITHOUT_TRIGGER") else "4MiB"
    run_command(CAPFS, "quota", "set", team, "--bytes", limit, "--cluster", cluster.cluster_file)
    write_synced(image, os.urandom(3 << 20))
    os.truncate(image, 64 << 30)
    call_count = count_copy_calls(image, team / "image")
    return Result(call_count < MAX_CALL_COUNT and (team / "image").stat().st_size == 64 << 30,
                  f"a complete copy in fewer than {MAX_CALL_COUNT} calls", f"call_count={call_count}")


run_reproduction(check_behavior)
