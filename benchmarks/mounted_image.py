#!/usr/bin/env python3
"""Times readers that loop-mount a new ext4 image of this machine's /usr and read 6% of its files. Run it as root, with TMPDIR on a tmpfs.

The last line is a JSON object with the slowest reader's seconds. One wrong byte or failed read ends the run.
"""
import argparse
import contextlib
import json
import multiprocessing
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from delayed_handoff import DelayedFarm
from real_tools_handoff import MAX_SOURCE_FILE_BYTES, list_source_files

READ_FRACTION = 0.06


def create_image(image: Path, byte_count: int) -> list[str]:
    """Returns the absolute paths of the files that were copied into `image`."""
    files = [entry for entry in list_source_files() if entry[1] <= MAX_SOURCE_FILE_BYTES]
    random.Random(1).shuffle(files)
    paths = []
    with tempfile.TemporaryDirectory() as tree:
        remaining_bytes = byte_count * 3 // 4
        for path, size in files:
            if (remaining_bytes := remaining_bytes - size) < 0:
                break
            Path(tree + path).parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(path, tree + path)
            paths.append(path)
        subprocess.run(["mkfs.ext4", "-q", "-F", "-i", "8192", "-d", tree, image, f"{byte_count >> 20}M"], check=True)
    return paths


def time_reader(image: Path, paths: list[str]) -> float:
    expected_contents = [Path(path).read_bytes() for path in paths]
    mount_point = tempfile.mkdtemp()
    start_time = time.monotonic()
    subprocess.run(["mount", "-o", "loop,ro,noload", image, mount_point], check=True)
    try:
        for path, content in zip(paths, expected_contents):
            if Path(mount_point + path).read_bytes() != content:
                raise RuntimeError(f"wrong bytes in {path} of {image}")
        return time.monotonic() - start_time
    finally:
        subprocess.run(["umount", mount_point], check=True)
        Path(mount_point).rmdir()


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("capfs", type=Path)
    parser.add_argument("delay_switch", type=Path)
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--readers", type=int, default=1)
    parser.add_argument("--link-mbit", type=float, default=10_000)
    parser.add_argument("--round-trip-ms", type=float, default=2)
    options = parser.parse_args()
    farm = DelayedFarm(options.capfs.resolve(), 1 + options.readers, options.link_mbit * 1e6 / 8,
                       options.delay_switch.resolve(), options.round_trip_ms)
    farm.cache_size = f"{3 * options.size_mib}MiB"
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(farm.stop_processes)
        image = farm.directory / "image"
        paths = create_image(image, options.size_mib << 20)
        farm.create_network()
        farm.start_processes()
        subprocess.run(["dd", f"if={image}", f"of={farm.mounts[0] / image.name}", "bs=1M", "conv=fsync,sparse", "status=none"], check=True)
        file_count = round(READ_FRACTION * len(paths))
        jobs = [(mount / image.name, random.Random(index).sample(paths, file_count)) for index, mount in enumerate(farm.mounts[1:])]
        with multiprocessing.Pool(options.readers) as pool:
            seconds = pool.starmap(time_reader, jobs)
        local_seconds = time_reader(image, jobs[0][1])
    print(json.dumps({"file_count": file_count, "local_seconds": round(local_seconds, 2), "slowest_seconds": round(max(seconds), 2)}))


if __name__ == "__main__":
    run_benchmark()
