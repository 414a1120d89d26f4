"""Converts the tests that a build directory registers with CTest to jobs."""
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from job import Job

DEFAULT_TIMEOUT_SECONDS = 1500


def convert_test(test: dict[str, Any], name_prefix: str) -> Job:
    """`test` is an element of CTest's json-v1 listing. An unsupported property raises ValueError."""
    properties = {entry["name"]: entry["value"] for entry in test["properties"] if entry["name"] != "LABELS"}
    job = Job(name=name_prefix + test["name"], command=test["command"],
              working_directory=Path(properties.pop("WORKING_DIRECTORY")),
              timeout_seconds=properties.pop("TIMEOUT", DEFAULT_TIMEOUT_SECONDS),
              resources=frozenset(requirement[".type"] for group in properties.pop("RESOURCE_GROUPS", [])
                                  for requirement in group["requirements"]),
              priority=properties.pop("COST", 0),
              pass_patterns=properties.pop("PASS_REGULAR_EXPRESSION", []),
              fail_patterns=properties.pop("FAIL_REGULAR_EXPRESSION", []),
              skip_patterns=properties.pop("SKIP_REGULAR_EXPRESSION", []))
    if properties.pop("RUN_SERIAL", False):
        job.private_core_count = properties.pop("PROCESSORS", sys.maxsize)
    if properties:
        raise ValueError(f"test {job.name} has the unsupported properties {sorted(properties)}")
    # A test's new mount namespace would keep all mounts that it sees alive after their unmount.
    if job.resources and os.geteuid() == 0:
        job.command = ["unshare", "--mount", *job.command]
    elif "InMountNamespace" in job.name:
        job.private_core_count = sys.maxsize
    return job


def list_test_jobs(build_directory: Path, ctest_options: list[str], name_prefix: str = "") -> list[Job]:
    """Raises ValueError if `ctest_options` select no test."""
    listing = subprocess.check_output(["ctest", "--show-only=json-v1", *ctest_options], cwd=build_directory)
    jobs = [convert_test(test, name_prefix) for test in json.loads(listing)["tests"]]
    if not jobs:
        raise ValueError(f"ctest_options={ctest_options} select no test in {build_directory}")
    return jobs
