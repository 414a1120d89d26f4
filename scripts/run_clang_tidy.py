#!/usr/bin/env python3
"""Runs clang-tidy on the named sources, except those that have passed before with the same inputs.

The inputs are the compile command, every file that the compiler read, .clang-tidy and the version of clang-tidy.
All checkouts share the record of passes, in $XDG_CACHE_HOME/capfs/clang-tidy.
"""
import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM = "clang-tidy-22"
REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build"
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "capfs" / "clang-tidy"


@functools.cache
def hash_file(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest() if path.exists() else b"missing"


def read_dependencies() -> dict[Path, list[Path]]:
    """Returns the files that the last compilation of each source has read. The source is the first."""
    listing = subprocess.check_output(["ninja", "-C", BUILD_DIRECTORY, "-t", "deps"], text=True)
    normalize = functools.cache(lambda line: Path(os.path.normpath(BUILD_DIRECTORY / line.strip())))
    records = ([normalize(line) for line in record.splitlines()[1:]] for record in listing.split("\n\n"))
    return {paths[0]: paths for paths in records if paths}


def compute_key(version: bytes, command: str, paths: list[Path]) -> str:
    digest = hashlib.sha256(version + command.replace(str(REPOSITORY_DIRECTORY), "").encode())
    for path in [REPOSITORY_DIRECTORY / ".clang-tidy", *paths]:
        digest.update(hash_file(path))
    return digest.hexdigest()


def check_source(source: Path, key: str | None) -> bool:
    if key and (CACHE_DIRECTORY / key).exists():
        return True
    result = subprocess.run([PROGRAM, "--quiet", "-p", BUILD_DIRECTORY, source], stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT, text=True, errors="replace")
    if result.returncode != 0:
        print(result.stdout, flush=True)
    elif key:
        (CACHE_DIRECTORY / key).touch()
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    version = subprocess.check_output([PROGRAM, "--version"])
    commands = {Path(entry["file"]): entry["command"]
                for entry in json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())}
    dependencies = read_dependencies()
    sources = [source.resolve() for source in arguments.sources]
    # A source that build/ has not compiled has no key, and is always checked.
    keys = [compute_key(version, commands[source], dependencies[source])
            if source in commands and source in dependencies else None for source in sources]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        return 0 if all(list(executor.map(check_source, sources, keys))) else 1


if __name__ == "__main__":
    sys.exit(main())
