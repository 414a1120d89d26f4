#!/usr/bin/env python3
"""Runs all or the named reproductions, each with its own mount namespace and tmpfs. Exits 1 if one fails.

docs/testing.md describes the comment lines that mark a script as an expected failure, as slow or as serial.
"""
import argparse
import enum
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import HARNESS_TIMEOUT_PREFIX, SKIPPED_EXIT_STATUS

HARNESS_DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 900
CLEANUP_TIMEOUT_SECONDS = 90
OUTPUT_LINE_LIMIT = 40


class Verdict(enum.Enum):
    PASSED = "passed"
    SKIPPED = "skipped"
    EXPECTED_FAILURE = "expected failure"
    RACE_NOT_HIT = "expected failure, race not hit"
    FAILED = "FAILED"
    UNEXPECTED_PASS = "FAILED, because it passed and is marked as an expected failure"


def find_marker(script_path: Path, name: str) -> str | None:
    """Returns the text after `# name:` in the script, or None."""
    match = re.search(rf"^# {name}: (.+)$", script_path.read_text(), re.MULTILINE)
    return match[1] if match else None


def get_verdict(exit_status: int | None, last_line: str, expected_failure: str | None) -> Verdict:
    """Only a fault that the script itself reports can be an expected failure."""
    if exit_status == SKIPPED_EXIT_STATUS and last_line.startswith("SKIPPED: "):
        return Verdict.SKIPPED
    if exit_status == 0 and last_line.startswith("CORRECT: "):
        if expected_failure is None:
            return Verdict.PASSED
        return Verdict.RACE_NOT_HIT if expected_failure.endswith("(race)") else Verdict.UNEXPECTED_PASS
    is_fault = (exit_status == 1 and last_line.startswith("FAULT: ")
                and not last_line.startswith(f"FAULT: expected={HARNESS_TIMEOUT_PREFIX}"))
    return Verdict.EXPECTED_FAILURE if is_fault and expected_failure else Verdict.FAILED


def run_script(script_path: Path) -> tuple[int | None, list[str]]:
    """Returns the exit status, which is None after a timeout, and the output lines."""
    # A pipe would remain open in child processes that are blocked on a mount.
    with tempfile.TemporaryFile("w+", errors="replace") as output, tempfile.TemporaryDirectory() as directory:
        command = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs "$TMPDIR" && exec "$@"', "sh",
                   sys.executable, "-B", str(script_path)]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                                   env=os.environ | {"PYTHONPATH": str(HARNESS_DIRECTORY), "TMPDIR": directory})
        exit_status = None
        try:
            exit_status = process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            process.terminate()
            try:
                process.wait(CLEANUP_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                process.kill()
        output.seek(0)
        return exit_status, output.read().strip().split("\n")


def report_script(script_path: Path) -> Verdict:
    """Prints the result of the script, after a failure with the end of its output."""
    start_time = time.monotonic()
    exit_status, lines = run_script(script_path)
    expected_failure = None if os.environ.get("WITHOUT_TRIGGER") == "1" else find_marker(script_path,
                                                                                         "Expected failure")
    verdict = get_verdict(exit_status, lines[-1], expected_failure)
    context = "".join(f"    {line}\n" for line in lines[-OUTPUT_LINE_LIMIT:-1]) if verdict is Verdict.FAILED else ""
    label = f"{verdict.value}: {expected_failure}" if expected_failure else verdict.value
    print(f"{script_path.stem} ({label}; exit {exit_status}, {time.monotonic() - start_time:.0f} s): {lines[-1]}\n"
          f"{context}", end="", flush=True)
    return verdict


def run_scripts(script_paths: list[Path], job_count: int) -> dict[Path, Verdict]:
    serial_paths = [path for path in script_paths if find_marker(path, "Serial") or find_marker(path, "Cores")]
    parallel_paths = sorted((path for path in script_paths if path not in serial_paths),
                            key=lambda path: find_marker(path, "Slow") is None)
    with ThreadPoolExecutor(job_count) as executor:
        verdicts = dict(zip(parallel_paths, executor.map(report_script, parallel_paths)))
    return verdicts | {path: report_script(path) for path in serial_paths}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME")
    parser.add_argument("--jobs", type=int, default=1, help="number of concurrent scripts")
    parser.add_argument("--directory", type=Path, default=HARNESS_DIRECTORY, help="directory of the scripts")
    arguments = parser.parse_args()
    all_names = sorted({path.stem for path in arguments.directory.glob("*.py")
                        if not path.stem.startswith("support_")} - {"harness", "run_all", "run_all_test"})
    names = [Path(name).stem for name in arguments.names] or all_names
    if unknown_names := sorted(set(names) - set(all_names)):
        parser.error(f"unknown names: {' '.join(unknown_names)}")
    if os.geteuid() != 0:
        print(f"The reproductions need root, but euid={os.geteuid()}.\n0 passed, 0 failed, {len(names)} skipped")
        return 0
    verdicts = run_scripts([arguments.directory / f"{name}.py" for name in names], arguments.jobs)
    failed_names = [path.stem for path, verdict in verdicts.items()
                    if verdict in (Verdict.FAILED, Verdict.UNEXPECTED_PASS)]
    passed_count, skipped_count = map(list(verdicts.values()).count, (Verdict.PASSED, Verdict.SKIPPED))
    print(f"Expected failures: {len(verdicts) - passed_count - skipped_count - len(failed_names)}")
    print(f"Failed: {', '.join(failed_names) or 'none'}")
    print(f"{passed_count} passed, {len(failed_names)} failed, {skipped_count} skipped")
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
