#!/usr/bin/env python3
"""A client without a certificate offers the ALPN name that servers and administrators use.

Correct: the server's reserved handshake threads spend less CPU time on it than the ordinary ones.
WITHOUT_TRIGGER=1 offers another name.
"""
import os
import re
import socket
import ssl

from harness import Cluster, Result, get_outcome, run_reproduction
from support_clients import HAS_TRIGGER
from support_processes import read_process_file

HANDSHAKE_COUNT = 200


def get_cpu_time_ns(process_id: int, thread_name: str) -> int:
    return sum(int(read_process_file(process_id, f"task/{thread_id}/schedstat").split()[0])
               for thread_id in os.listdir(f"/proc/{process_id}/task")
               if read_process_file(process_id, f"task/{thread_id}/comm").strip() == thread_name)


def check_behavior(cluster: Cluster) -> Result:
    host, port = re.search(r"address = .([\d.]+):(\d+)", cluster.cluster_file.read_text()).groups()
    process_id = cluster.get_process_id("metadata-0")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["capfs-reserved" if HAS_TRIGGER else "other"])
    initial_times = {name: get_cpu_time_ns(process_id, name) for name in ("accept", "accept-server")}
    for _ in range(HANDSHAKE_COUNT):
        with socket.create_connection((host, int(port))) as connection:
            get_outcome(lambda: context.wrap_socket(connection).close())
    times = {name: get_cpu_time_ns(process_id, name) - time for name, time in initial_times.items()}
    return Result(times["accept"] > times["accept-server"], "most CPU time on the threads named accept", times)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--metadata-servers", "1", "--data-servers", "1")
