#!/usr/bin/env python3
"""A killed read() into a shared mapping stores nothing after waitpid() has returned its process.

The source is on a third mount. The output is replaced during the read, so the next access to the mapping needs the
data servers, which are paused briefly. Correct: a write that starts after waitpid() is in the synced file.
WITHOUT_TRIGGER=1 reads into private memory.
"""
import mmap
import os
import signal
import threading
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, require_condition, run_reproduction, wait_until, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
FILE_SIZE = 256 << 10


def read_into_mapping(input_path: Path, output_path: Path) -> int:
    source = os.open(input_path, os.O_RDONLY)
    mapping = mmap.mmap(os.open(output_path, os.O_RDWR), FILE_SIZE)
    mapping[:] = bytes(FILE_SIZE)
    os.pread(source, FILE_SIZE, 0)
    os.kill(os.getpid(), signal.SIGSTOP)
    return os.preadv(source, [mapping if HAS_TRIGGER else bytearray(FILE_SIZE)], 0)


def has_sent_read(process_id: int) -> bool:
    """False while the read still pins its pages."""
    stack = Path(f"/proc/{process_id}/stack").read_text()
    return "fuse_direct_io" in stack and "request_wait_answer" in stack and "handle_mm_fault" not in stack


def check_behavior(cluster: Cluster) -> Result:
    source_mount = cluster.make_local_directory("source")
    source_daemon = cluster.start_mount("source", source_mount)
    require_condition(source_daemon is not None, "the third mount has failed")
    # The second write makes each later read direct.
    for _ in range(2):
        write_synced(cluster.mounts[1] / "input", b"i" * FILE_SIZE)
    write_synced(cluster.mounts[0] / "output", bytes(FILE_SIZE))
    reader = ChildCall(read_into_mapping, source_mount / "input", cluster.mounts[0] / "output")
    os.waitpid(reader.process_id, os.WUNTRACED)
    output = os.open(cluster.mounts[1] / "output", os.O_WRONLY)
    data_names = [path.stem for path in (cluster.directory / "run").glob("data-*.pid")]
    later_write = threading.Thread(target=os.pwrite, args=(output, b"n" * FILE_SIZE, 0))
    try:
        source_daemon.send_signal(signal.SIGSTOP)
        os.kill(reader.process_id, signal.SIGCONT)
        require_condition(wait_until(lambda: has_sent_read(reader.process_id)), "the read has not started")
        os.pwrite(output, os.urandom(FILE_SIZE), 0)
        os.fsync(output)
        for name in data_names:
            cluster.send_signal(name, signal.SIGSTOP)
        source_daemon.send_signal(signal.SIGCONT)
        time.sleep(0.5)
        os.kill(reader.process_id, signal.SIGKILL)
        # A correct daemon may delay the exit, or the write, until the data servers continue.
        if wait_until(lambda: os.waitpid(reader.process_id, os.WNOHANG)[0] != 0, 3):
            later_write.start()
            later_write.join(3)
    finally:
        source_daemon.send_signal(signal.SIGCONT)
        for name in data_names:
            cluster.send_signal(name, signal.SIGCONT)
    if later_write.ident is None:
        os.waitpid(reader.process_id, 0)
        later_write.start()
    later_write.join()
    os.fsync(output)
    time.sleep(2)
    content = (cluster.mounts[1] / "output").read_bytes()
    return compare_values({"later write": FILE_SIZE, "killed read": 0},
                          {"later write": content.count(b"n"), "killed read": content.count(b"i")})


run_reproduction(check_behavior, "--shards", "1", "--lease", "30s")
