"""A cluster with one network namespace for each process, a router that drops packets, and limited link rates."""
import contextlib
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import CAPFS, MNT_DETACH, MNT_FORCE, list_mounts, require_condition, run_command, unmount_path, wait_until


class NetworkCluster:
    def __init__(self, directory, mount_count, data_count=3, shard_count=3, metadata_count=3, cache_directory=None):
        self.directory, self.shard_count = Path(directory), shard_count
        self.cache_directory = Path(cache_directory or self.directory / "cache")
        self.cluster_file = self.directory / "configuration" / "cluster.toml"
        self.metadata_names = [f"metadata-{index}" for index in range(metadata_count)]
        self.data_names = [f"data-{index}" for index in range(data_count)]
        self.client_names = [f"client-{index}" for index in range(mount_count)]
        self.server_names = self.metadata_names + self.data_names
        self.names = self.server_names + self.client_names
        self.addresses = {name: f"10.78.{index}.2" for index, name in enumerate(self.names)}
        self.mounts = [self.directory / "mnt" / name for name in self.client_names]
        self.namespace_holders, self.processes, self.extra_options = {}, {}, {}
        self.congestion_control = None  # Of the clients' routes. None keeps the machine's default.

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.release_resources()

    def make_command(self, name, *command):
        return ["nsenter", f"--net=/proc/{self.namespace_holders[name].pid}/ns/net", *map(str, command)]

    def run_ip_commands(self, name, lines):
        run_command(*self.make_command(name, "ip", "-batch", "-"), input="\n".join(lines))

    def run_administration(self, *arguments):
        return run_command(*self.make_command("router", CAPFS, *arguments, "--cluster", self.cluster_file), check=False)

    def is_healthy(self):
        time.sleep(0.2)
        return self.run_administration("status", "--timeout", "1s").returncode == 0

    def create_network(self):
        """Connects each process to the router through its own gateway, which has the queues of a limited link."""
        for name in ["router", *self.names, *(f"{name}-gateway" for name in self.names)]:
            holder = self.namespace_holders[name] = subprocess.Popen(
                ["unshare", "--net", "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward; echo; exec cat"],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
        for index, name in enumerate(self.names):
            gateway = f"{name}-gateway"
            has_option = self.congestion_control and name in self.client_names
            route_options = f" congctl {self.congestion_control}" if has_option else ""
            self.run_ip_commands("router", [
                "link set lo up", f"link add {name} type veth peer name uplink netns {self.namespace_holders[gateway].pid}",
                f"address add 10.79.{index}.1/24 dev {name}", f"link set {name} up",
                f"route add 10.78.{index}.0/24 via 10.79.{index}.2"])
            self.run_ip_commands(gateway, [
                f"link add downlink type veth peer name uplink netns {self.namespace_holders[name].pid}",
                f"address add 10.78.{index}.1/24 dev downlink", f"address add 10.79.{index}.2/24 dev uplink",
                "link set downlink up", "link set uplink up", f"route add default via 10.79.{index}.1"])
            self.run_ip_commands(name, ["link set lo up", f"address add {self.addresses[name]}/24 dev uplink",
                                        "link set uplink up", f"route add default via 10.78.{index}.1{route_options}"])

    def limit_link(self, name, rate_mbit, queue_ms=20):
        """Limits both directions of the link of `name`. A `rate_mbit` of None removes the limit."""
        for device in ("uplink", "downlink"):
            arguments = ["replace", "dev", device, "root", "tbf", "rate", f"{rate_mbit}mbit", "burst", "256k", "latency",
                         f"{queue_ms}ms"] if rate_mbit else ["delete", "dev", device, "root"]
            run_command(*self.make_command(f"{name}-gateway", "tc", "qdisc", *arguments), check=bool(rate_mbit))

    def limit_uplink_packets(self, name, rate_mbit, queue_packet_count):
        """Limits the uplink of `name` like a switch port: 1,500-byte packets, and a drop-tail queue."""
        self.run_ip_commands(name, ["link set uplink gso_max_segs 1"])
        for arguments in (f"root handle 1: tbf rate {rate_mbit}mbit burst 32k latency 10ms",
                          f"parent 1:1 pfifo limit {queue_packet_count}"):
            run_command(*self.make_command(f"{name}-gateway", "tc", "qdisc", "add", "dev", "uplink", *arguments.split()))

    def get_uplink_loss_percent(self, name):
        output = run_command(*self.make_command(f"{name}-gateway", "tc", "-s", "qdisc", "show", "dev", "uplink")).stdout
        sent_count, dropped_count = map(int, re.search(r"(\d+) pkt \(dropped (\d+)", output).groups())
        return round(100 * dropped_count / max(1, sent_count + dropped_count))

    @contextlib.contextmanager
    def drop_packets(self, first_names, second_names):
        """Silently drops the packets between `first_names` and `second_names`, in both directions."""
        pairs = [pair for first in first_names for second in second_names if first != second
                 for pair in ((first, second), (second, first))]
        priority = 1 + time.monotonic_ns() % 30000
        rules = [f"from {self.addresses[source]} to {self.addresses[destination]} blackhole priority {priority}"
                 for source, destination in set(pairs)]
        self.run_ip_commands("router", [f"rule add {rule}" for rule in rules])
        try:
            yield
        finally:
            self.run_ip_commands("router", [f"rule delete {rule}" for rule in rules])

    def start_cluster(self):
        for name in ("mnt", "state", "log"):
            (self.directory / name).mkdir(parents=True)
        self.create_network()
        run_command(CAPFS, "init", self.cluster_file.parent, "--shards", str(self.shard_count),
                    "--metadata-replicas", str(len(self.metadata_names)),
                    "--metadata-servers", ",".join(self.addresses[name] for name in self.metadata_names),
                    "--data-servers", ",".join(self.addresses[name] for name in self.data_names))
        for name in self.server_names:
            self.start_process(name)
        require_condition(wait_until(self.is_healthy, 60), "the new cluster is not healthy within 60 s")
        for name, mount_point in zip(self.client_names, self.mounts):
            mount_point.mkdir()
            self.start_process(name)

    def get_state_directory(self, name):
        return (self.cache_directory if name in self.client_names else self.directory / "state") / name

    def start_process(self, name):
        mount_point = self.directory / "mnt" / name
        if name in self.client_names:
            arguments = ["mount", mount_point, "--cache-directory", self.get_state_directory(name)]
        else:
            arguments = [name.split("-")[0] + "-server", "--state-directory", self.get_state_directory(name)]
        with open(self.directory / "log" / f"{name}.log", "a") as log_file:
            process = self.processes[name] = subprocess.Popen(
                self.make_command(name, CAPFS, *arguments, "--name", name, "--cluster", self.cluster_file,
                                  *self.extra_options.get(name, ())),
                stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file)
        if name in self.client_names:
            def is_mounted():
                is_fuse = dict(list_mounts()).get(mount_point, "").startswith("fuse")
                return is_fuse and self.read_metrics(name)
            require_condition(wait_until(lambda: process.poll() is not None or is_mounted(), 60) and process.poll() is None,
                              f"{name} did not mount: {self.read_log(name)[-400:]}")

    def read_log(self, name):
        return (self.directory / "log" / f"{name}.log").read_text(errors="replace")

    def read_metrics(self, name):
        """Returns the metrics of the client `name`, or an empty dictionary if it does not answer within 5 s."""
        output = run_command("timeout", "-s", "KILL", "5", CAPFS, "metrics", self.directory / "mnt" / name, check=False).stdout
        return {key: float(value) for key, value in re.findall(r"^(capfs_\S+) (\S+)$", output, re.MULTILINE)}

    def send_signal(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def stop_process(self, name, signal_number=signal.SIGKILL, timeout_seconds=10):
        self.send_signal(name, signal_number)
        return wait_until(lambda: self.processes[name].poll() is not None, timeout_seconds)

    def get_status_field(self, name, field):
        """Returns the number in the line `field` of /proc/PID/status, in kB for sizes."""
        return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{self.processes[name].pid}/status").read_text())[1])

    def release_resources(self):
        for name in self.processes:
            self.send_signal(name, signal.SIGKILL)
        time.sleep(0.5)
        for mount_point in self.mounts:
            while unmount_path(mount_point, MNT_FORCE | MNT_DETACH):
                pass
        for holder in self.namespace_holders.values():
            holder.kill()
        run_command("rm", "-rf", "--one-file-system", self.directory / "state", self.directory / "mnt",
                    self.cache_directory, check=False)


def build_image_tool(output_directory):
    output_path = Path(output_directory) / "support_image"
    run_command("gcc", "-O3", "-o", output_path, Path(__file__).with_name("support_image.c"))
    return output_path


def start_job(*command):
    return subprocess.Popen(list(map(str, command)), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT)
