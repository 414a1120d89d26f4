"""The load of `capfs bench farm`, from many clients in a few processes, on servers that share few cores."""
import json
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CAPFS, list_processes, require_condition, run_command, wait_until

PROCESS_COUNT = 12
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 1200))
OUTAGE_SECONDS = 8
FILE_OPTIONS = "--files", "20000", "--max-file-size", "32KiB", "--artifacts", "8", "--max-artifact-size", "32MB", "--seed", "5", "--keep-files"


def get_coordinator_address(cluster):
    return re.search(r'address = "([\d.]+):', cluster.cluster_file.read_text())[1] + ":7400"


def start_workers(cluster, client_count):
    """Their clients join the benchmark that listens on get_coordinator_address()."""
    for index in range(PROCESS_COUNT):
        subprocess.Popen([CAPFS, "bench", "worker", "--cluster", cluster.cluster_file, "--coordinator", get_coordinator_address(cluster),
                          "--clients", str(client_count // PROCESS_COUNT), "--cache-directory", cluster.base_directory / f"worker-{index}",
                          "--cache-size", "0", "--memory-cache-size", "4MiB", "--read-ahead-size", "1MiB", "--peers", "off"],
                         stdout=subprocess.DEVNULL, stderr=(cluster.directory / "log" / f"worker-{index}.log").open("w"))


def read_metadata_log(cluster):
    return "".join(path.read_text() for path in (cluster.directory / "log").glob("metadata-*.log"))


class Farm:
    def __init__(self, cluster, server_names, core_count):
        """Creates the files, and then gives the servers `server_names` `core_count` cores, which the clients do not use."""
        self.cluster, self.server_names = cluster, server_names
        self.command = CAPFS, "bench", "farm", "--cluster", cluster.cluster_file, *FILE_OPTIONS
        self.output_path, self.log_path = cluster.base_directory / "farm.json", cluster.base_directory / "farm.log"
        run_command(*self.command, "--clients", "32", "--duration", "1s", "--rate", "100")
        self.server_cores = sorted(os.sched_getaffinity(0))[-core_count:]
        self.core_list = ",".join(map(str, self.server_cores))
        for name in server_names:
            run_command("taskset", "--all-tasks", "--pid", "--cpu-list", self.core_list, str(cluster.get_process_id(name)))
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(self.server_cores))

    def start_load(self, rate, duration_seconds, *options):
        """Returns once every client has started to open files, at `rate` per second in all."""
        cluster = self.cluster
        address = get_coordinator_address(cluster)
        self.coordinator = subprocess.Popen(
            [*self.command, "--reuse-files", "--json", "--listen", address, "--clients", str(CLIENT_COUNT), "--concurrency", "8",
             "--rate", str(rate), "--create-rate", str(rate // 100), "--read-rate", f"{rate // 100}MB", "--write-rate", "1MB",
             "--duration", f"{duration_seconds}s", *options],
            stdout=self.output_path.open("w"), stderr=self.log_path.open("w"))
        start_workers(cluster, CLIENT_COUNT)
        require_condition(wait_until(lambda: "Running the load" in self.log_path.read_text(), 120),
                          f"the load did not start: {self.log_path.read_text()[-300:]}")

    def wait_for_report(self, timeout_seconds):
        """Returns the benchmark's report, or {} if it has not finished within `timeout_seconds`."""
        wait_until(lambda: self.coordinator.poll() is not None, timeout_seconds)
        return json.loads(self.output_path.read_text() or "{}")

    def cut_power(self):
        """The servers are silent for OUTAGE_SECONDS, and then start again on the same cores, without their connections.

        Returns the seconds that their exit and their start have added to the outage.
        """
        process_ids = [self.cluster.get_process_id(name) for name in self.server_names]
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        start_time = time.monotonic()
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        require_condition(wait_until(lambda: all(process[0] not in process_ids for process in list_processes())), "the servers did not exit")
        with ThreadPoolExecutor(len(process_ids)) as executor:
            list(executor.map(lambda name: run_command("taskset", "--cpu-list", self.core_list, CAPFS, "dev", "start", self.cluster.directory, name),
                              self.server_names))
        return time.monotonic() - start_time

    def read_metadata_log(self):
        return read_metadata_log(self.cluster)


def get_longest_call_seconds(report):
    return max((latency["max_ms"] / 1000 for latency in report.get("latencies", {}).values()), default=None)
