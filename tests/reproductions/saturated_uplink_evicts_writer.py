#!/usr/bin/env python3
# Slow: the link is limited for 50 s
"""A writer whose link to the data servers is slow, but drops no packet, keeps its buffered writes.

The link sends 10 kB/s and queues 1,000 packets. The path to the metadata servers is unlimited. Another worker reads the file.
Correct: once the rate limit is removed after 50 s, the read returns the new bytes.
WITHOUT_TRIGGER=1 sets the rate to 1 MB/s.
"""
import os

from harness import TIMED_OUT, ChildCall, compare_values, describe_content, run_command, run_reproduction
from support_network_cluster import NetworkCluster

RATE_LIMIT_SECONDS = 50
READ_TIMEOUT_SECONDS = 120


class DataLinkCluster(NetworkCluster):
    """Routes the packets of client-0 to the data servers through a separate device, `data`."""

    def create_network(self):
        super().create_network()
        prefix = self.addresses["client-0"].rsplit(".", 1)[0]
        self.run_ip_commands("client-0-gateway", [
            f"link add data type veth peer name client-0-data netns {self.namespace_holders['router'].pid}",
            "address add 10.80.0.2/24 dev data", "link set data up"])
        self.run_ip_commands("router", ["address add 10.80.0.1/24 dev client-0-data", "link set client-0-data up",
                                        f"route add {prefix}.3 via 10.80.0.2"])
        self.run_ip_commands("client-0", [f"address add {prefix}.3/24 dev uplink"])
        for name in self.data_names:
            self.run_ip_commands("client-0-gateway", [f"route add {self.addresses[name]} via 10.80.0.1"])
            self.run_ip_commands("client-0", [f"route add {self.addresses[name]} via {prefix}.1 src {prefix}.3"])

    def configure_data_queue(self, action, arguments):
        run_command(*self.make_command("client-0-gateway", "tc", "qdisc", action, "dev", "data", *arguments.split()))


def check_buffered_writes(development_cluster):
    with DataLinkCluster(development_cluster.base_directory / "network", 2) as cluster:
        cluster.start_cluster()
        writer, reader = cluster.mounts
        content = os.urandom(8 << 20)
        rate = "8mbit" if os.environ.get("WITHOUT_TRIGGER") == "1" else "80kbit"
        cluster.run_ip_commands("client-0", ["link set uplink gso_max_segs 1"])
        cluster.configure_data_queue("add", f"root handle 1: tbf rate {rate} burst 4k latency 10ms")
        cluster.configure_data_queue("add", "parent 1:1 pfifo limit 1000")
        (writer / "image").write_bytes(content)
        read = ChildCall(describe_content, reader / "image", content)
        outcome = read.wait_for_outcome(RATE_LIMIT_SECONDS)
        cluster.configure_data_queue("delete", "root")
        if outcome == TIMED_OUT:
            outcome = ChildCall(describe_content, reader / "image", content).wait_for_outcome(READ_TIMEOUT_SECONDS)
        return compare_values("intact", outcome)


run_reproduction(check_buffered_writes, "--mounts", "0")
