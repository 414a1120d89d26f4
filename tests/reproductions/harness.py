"""Runs one reproduction on a new `capfs dev` cluster. Exit status: 0 correct, 1 fault, 2 setup error, 77 skipped."""
import contextlib
import ctypes
import errno
import multiprocessing
import os
import re
import resource
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NamedTuple

CAPFS = Path(os.environ.get("CAPFS", "build/bin/capfs")).absolute()
LIBC = ctypes.CDLL(None, use_errno=True)
MNT_FORCE, MNT_DETACH = 1, 2
SKIPPED_EXIT_STATUS = 77
TIMED_OUT = "timed out"
HARNESS_TIMEOUT_PREFIX = "a result of the whole script within"


class SetupError(Exception):
    pass


class Result(NamedTuple):
    is_correct: bool
    expected: object
    actual: object


def compare_values(expected, actual):
    return Result(expected == actual, expected, actual)


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def require_core_count(min_core_count):
    """Skips the script on a machine that cannot generate its load."""
    if (core_count := len(os.sched_getaffinity(0))) < min_core_count:
        print(f"SKIPPED: core_count={core_count} is below min_core_count={min_core_count}")
        sys.exit(SKIPPED_EXIT_STATUS)


def wait_until(predicate, timeout_seconds=20):
    """Returns whether `predicate` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def get_outcome(function, *arguments):
    """Returns the result of the call, or the errno name of its OSError."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode.get(error.errno, str(error))


def write_synced(path, content, flags=os.O_CREAT):
    with open(os.open(path, os.O_WRONLY | flags, 0o644), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


def describe_content(path, expected_content):
    """Returns "intact", the errno name of a failed read, or the size of the differing content."""
    content = get_outcome(path.read_bytes)
    if isinstance(content, str):
        return content
    return "intact" if content == expected_content else f"differs, size={len(content)}"


def run_command(*command, check=True, **options):
    """Returns the completed process, with stderr merged into stdout. With `check`, a failure is a setup error."""
    result = subprocess.run(command, text=True, errors="replace", stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                            **options)
    if check and result.returncode:
        raise SetupError(f"{' '.join(map(str, command))} exited with {result.returncode}: {result.stdout[-500:]}")
    return result


def describe_exit(result):
    """Returns "ok", the name of the fatal signal, or the exit status and the end of the error message."""
    if result.returncode <= 0:
        return signal.Signals(-result.returncode).name if result.returncode else "ok"
    return f"exit {result.returncode}: " + result.stdout.strip().rpartition("\n")[2].rpartition(": ")[2][-80:]


class ChildCall:
    """Calls `function` in a forked process, so that it may block or receive a fatal signal."""

    def __init__(self, function, *arguments):
        self.receiver, sender = multiprocessing.Pipe(duplex=False)
        self.process_id = os.fork()
        if self.process_id == 0:
            try:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                sender.send(get_outcome(function, *arguments))
            except Exception as error:
                sender.send(f"{type(error).__name__}: {error}")
            finally:
                os._exit(0)
        sender.close()

    def wait_for_outcome(self, timeout_seconds):
        """Returns the result, the name of the error or fatal signal, or TIMED_OUT after killing the process."""
        if not self.receiver.poll(timeout_seconds):
            os.kill(self.process_id, signal.SIGKILL)
            return TIMED_OUT
        try:
            return self.receiver.recv()
        except EOFError:
            status = os.waitstatus_to_exitcode(os.waitpid(self.process_id, 0)[1])
            return signal.Signals(-status).name if status < 0 else f"exit {status}"


def list_processes():
    """Returns (process_id, parent_id, group_id) of each process that has a live thread."""
    processes = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            fields = Path(f"/proc/{name}/stat").read_bytes().rpartition(b")")[2].split()
            if fields[0] != b"Z" or int(fields[17]) > 1:
                processes.append((int(name), int(fields[1]), int(fields[2])))
    return processes


def is_running(process_id):
    return any(process[0] == process_id for process in list_processes())


def list_mounts():
    """Returns (mount_point, file_system_type) of each mount, oldest first."""
    rows = [line.split(" ") for line in os.fsdecode(Path("/proc/self/mounts").read_bytes()).split("\n")[:-1]]
    return [(Path(re.sub(r"\\(\d{3})", lambda match: chr(int(match[1], 8)), row[1])), row[2]) for row in rows]


def is_serving(mount_point):
    """Returns False for a local directory, a placeholder mount and a dead FUSE mount."""
    is_fuse = dict(list_mounts()).get(mount_point, "").startswith("fuse")
    return is_fuse and isinstance(get_outcome(os.listdir, mount_point), list)


def unmount_path(path, flags):
    return LIBC.umount2(bytes(path), flags) == 0


class Cluster:
    def __init__(self):
        self.base_directory = Path(tempfile.mkdtemp(prefix="capfs-reproduction-")).resolve()
        self.base_directory.chmod(0o755)
        self.directory = self.base_directory / "cluster"
        self.cluster_file = self.directory / "cluster.toml"
        self.mounts = [self.directory / "mnt" / str(index) for index in range(2)]

    def make_local_directory(self, name):
        (self.base_directory / name).mkdir()
        return self.base_directory / name

    def get_state_directory(self, name):
        return self.directory / "state" / name

    def get_process_id(self, name):
        return int((self.directory / "run" / f"{name}.pid").read_text())

    def send_signal(self, name, signal_number):
        os.kill(self.get_process_id(name), signal_number)

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process_id = self.get_process_id(name)
        os.kill(process_id, signal_number)
        require_condition(wait_until(lambda: not is_running(process_id)),
                          f"{name} did not exit after {signal_number.name}")
        time.sleep(0.3)

    def start_process(self, name, environment=None):
        """Starts `name`. Without `environment`, it may already have restarted automatically."""
        result = run_command(CAPFS, "dev", "start", self.directory, name, env=environment, check=bool(environment))
        require_condition(result.returncode == 0 or is_running(self.get_process_id(name)),
                          f"cannot start {name}: {result.stdout[-500:]}")

    def is_healthy(self):
        return run_command(CAPFS, "status", "--cluster", self.cluster_file, check=False).returncode == 0

    def fill_disk(self, name):
        """Fills the tmpfs of `name`, which must be in `disk_sizes`. Returns the path of the filler file."""
        require_condition(self.get_state_directory(name).is_mount(), f"name={name} is not in disk_sizes")
        filler_path = self.get_state_directory(name) / "filler"
        run_command("dd", "if=/dev/zero", f"of={filler_path}", "bs=64k", check=False)
        return filler_path

    def make_mock_environment(self, **variables):
        """Returns an environment that preloads mocks.c, configured by `variables`."""
        library = self.base_directory / "mocks.so"
        if not library.exists():
            run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("mocks.c"))
        return os.environ | {name: str(value) for name, value in {"LD_PRELOAD": library, **variables}.items()}

    def start_mount(self, name, mount_point, command_prefix=(), environment=None):
        """Returns the process of an additional client, or None if it exits without mounting."""
        with open(self.directory / "log" / f"{name}.log", "a") as log_file:
            process = subprocess.Popen(
                [*command_prefix, CAPFS, "mount", mount_point, "--cluster", self.cluster_file, "--name", name,
                 "--cache-directory", self.base_directory / f"{name}-cache"],
                env=environment, stdout=log_file, stderr=log_file)
        require_condition(wait_until(lambda: process.poll() is not None or is_serving(mount_point), 30),
                          f"client {name} neither mounted nor exited within 30 s")
        return process if process.poll() is None else None

    def mount_overlay(self, name, lower_directory):
        """Returns the mount point of an overlayfs with a local upper layer."""
        upper, work, merged = (self.make_local_directory(f"{name}-{part}") for part in ("upper", "work", "merged"))
        run_command("mount", "-t", "overlay", "overlay", merged, "-o",
                    f"lowerdir={lower_directory},upperdir={upper},workdir={work}")
        return merged

    def print_diagnostics(self):
        """Prints the load average and the last warnings of each process, which include lapsed leases."""
        print(f"load_average={os.getloadavg()[0]:.0f}")
        for log_path in sorted(filter(Path.is_file, self.directory.glob("log/*.log"))):
            warnings = re.findall(r"^\S+ (?:warning|error|critical) .*", log_path.read_text(errors="replace"), re.M)
            for line in warnings[-3:]:
                print(f"{log_path.stem}: {line[:300]}")

    def list_mount_points(self):
        return [path for path, _ in reversed(list_mounts()) if path.is_relative_to(self.base_directory)]

    def release_resources(self):
        """Stops the cluster and removes its files, including stacked mounts and immutable mount points."""
        for path in self.list_mount_points():
            if not path.is_relative_to(self.directory):
                unmount_path(path, MNT_DETACH)
        if self.cluster_file.exists():
            with contextlib.suppress(subprocess.TimeoutExpired):
                run_command(CAPFS, "dev", "down", self.directory, "--flush-timeout", "5s", check=False, timeout=60)
        while any([unmount_path(path, MNT_FORCE | MNT_DETACH) for path in self.list_mount_points()]):
            pass
        if run_command("rm", "-rf", "--one-file-system", self.base_directory, check=False).returncode:
            run_command("chattr", "-R", "-f", "-i", self.base_directory, check=False)
            print(run_command("rm", "-rf", "--one-file-system", self.base_directory, check=False).stdout, end="")


def stop_process_group(group_id):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group_id, signal.SIGTERM)
        os.killpg(group_id, signal.SIGCONT)
        if not wait_until(lambda: all(process[2] != group_id for process in list_processes()), 5):
            os.killpg(group_id, signal.SIGKILL)


def run_check(check_behavior, cluster):
    os.setpgid(0, 0)
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)
    try:
        return check_behavior(cluster)
    except Exception as error:
        traceback.print_exc()
        return f"{type(error).__name__}: {error}"


def run_reproduction(check_behavior, *dev_options, disk_sizes=None, has_control=False, timeout_seconds=180):
    """Calls `check_behavior(cluster)`, which returns a Result, and exits.

    An exception is a setup error, and exceeding `timeout_seconds` is a fault. `dev_options` are passed to
    `capfs dev up`. `disk_sizes` maps a process name to the size of a tmpfs for its state directory.
    With `has_control`, the argument --control replaces both mounts by one local directory.
    """
    sys.stdout.reconfigure(line_buffering=True)
    os.environ["LC_ALL"] = "C"
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        is_control = sys.argv[1:] == ["--control"] and has_control
        require_condition(is_control or not sys.argv[1:], f"unsupported arguments: {sys.argv[1:]}")
        require_condition(os.geteuid() == 0, f"euid={os.geteuid()}, but root is required")
        with contextlib.ExitStack() as cleanup:
            cluster = Cluster()
            cleanup.callback(cluster.release_resources)
            if is_control:
                cluster.mounts = [cluster.make_local_directory("control")] * 2
            else:
                for name, size in (disk_sizes or {}).items():
                    state_directory = cluster.get_state_directory(name)
                    state_directory.mkdir(parents=True)
                    run_command("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", state_directory)
                run_command(CAPFS, "dev", "up", cluster.directory, *dev_options, timeout=90)
            check = ChildCall(run_check, check_behavior, cluster)
            cleanup.callback(stop_process_group, check.process_id)
            outcome = check.wait_for_outcome(timeout_seconds)
            if not (isinstance(outcome, Result) and outcome.is_correct):
                cluster.print_diagnostics()
    except (Exception, KeyboardInterrupt) as error:
        outcome = f"{type(error).__name__}: {error}"
    if outcome == TIMED_OUT:
        outcome = Result(False, f"{HARNESS_TIMEOUT_PREFIX} {timeout_seconds} s", TIMED_OUT)
    if not isinstance(outcome, Result):
        print(f"SETUP ERROR: expected=a completed setup actual={' '.join(outcome.split())}")
        sys.exit(2)
    print(f"{'CORRECT' if outcome.is_correct else 'FAULT'}: expected={outcome.expected} actual={outcome.actual}")
    sys.exit(0 if outcome.is_correct else 1)
