"""The loss of one of the two copies of an uncommitted chunk, while the server with the other one is down."""
import os
import re
import signal
import time
from collections.abc import Callable

from harness import ChildCall, Cluster, Result, describe_content, require_condition, wait_until
from support_data import HAS_TRIGGER, MIB, get_metric, get_status, run_capfs

CLUSTER_ARGUMENTS = ("--shards", "1", "--metrics", "--write-back-delay", "2m")
CONTENT = os.urandom(8 * MIB)


def check_last_copy_is_kept(cluster: Cluster, replace_disk: Callable[[], object]) -> Result:
    """`replace_disk` runs while data-1 is stopped, after that server has stored the uncommitted chunks."""
    cluster.stop_process("data-2", signal.SIGKILL)
    time.sleep(1)
    descriptor = os.open(cluster.mounts[0] / "image", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT[:4 * MIB])
    if not HAS_TRIGGER:
        os.fsync(descriptor)
    is_uploaded = wait_until(lambda: get_metric(cluster, "client-0", "capfs_client_uploaded_bytes_total") >= 4 * MIB)
    require_condition(is_uploaded, "the client did not upload the first 4 MiB")
    for name in ("data-0", "data-1"):
        cluster.stop_process(name, signal.SIGKILL)
    replace_disk()
    host = re.search(r"address = .([\d.]+):", cluster.cluster_file.read_text())[1]
    cluster.start_process("data-1")
    cluster.start_process("data-2")
    run_capfs(cluster, "server", "add", "data-3", "--role", "data", "--address", f"{host}:9123", "--failure-domain", "data-3")
    cluster.start_process("data-3")
    wait_until(lambda: time.sleep(1) or get_status(cluster)["data"]["is_fully_replicated"], 45)
    os.write(descriptor, CONTENT[4 * MIB:])
    synchronization = ChildCall(os.fsync, descriptor)
    synchronization.receiver.poll(10)
    time.sleep(3)
    print(run_capfs(cluster, "status", check=False).stdout, end="")
    is_removed = get_status(cluster)["data"]["is_fully_replicated"]
    if is_removed:
        run_capfs(cluster, "server", "drain", "data-0", "--wait")
        run_capfs(cluster, "server", "remove", "data-0")
    else:
        cluster.start_process("data-0")
    fsync_outcome = synchronization.wait_for_outcome(60) or "ok"
    state = ChildCall(describe_content, cluster.mounts[1] / "image", CONTENT).wait_for_outcome(30)
    return Result(fsync_outcome.startswith("E") or state == "intact", "an intact file if the fsync succeeds",
                  {"fsync": fsync_outcome, "read": state, "server_was_removed": is_removed,
                   "is_healthy": get_status(cluster)["is_healthy"]})
