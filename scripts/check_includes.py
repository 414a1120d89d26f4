#!/usr/bin/env python3
"""Verifies that each include in src/ follows the layers of docs/architecture.md. Exits 1 if one does not."""
import re
import sys
from pathlib import Path, PurePath

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent / "src"
INCLUDE_PATTERN = re.compile(r'#include "(.+)"')

DIRECT_DEPENDENCIES: dict[str, list[str]] = {
    "base": [],
    "protocol": ["base"],
    "rpc": ["protocol"],
    "raft": ["base"],
    "metadata": ["raft", "rpc"],
    "data": ["rpc"],
    "client": ["rpc"],
    "fuse": ["client"],
    "backup": ["client", "metadata"],
    "cli": ["backup", "data", "fuse"],
    "dev": ["cli"],
    "check": ["cli"],
    "bench": ["dev"],
    "main.cc": ["bench", "check"],
}

# A subdirectory may include only earlier ones. "." is the directory itself.
SUBDIRECTORY_ORDERS = {
    "fuse": ["channel", "tracing", "caller", "mount", "nodes", "entries", "restart", "watchdog", ".", "spool",
             "handlers"],
    "metadata/files": ["namespace", "tables", "state_machine", "leader", "transactions", "trash", "subscriptions",
                       "quotas", "."],
}


def has_dependency(layer: str, dependency: str) -> bool:
    return layer == dependency or any(has_dependency(direct, dependency) for direct in DIRECT_DEPENDENCIES[layer])


def is_include_allowed(source_path: PurePath, header_path: PurePath) -> bool:
    """Both paths are relative to src/. Generated message headers are usable throughout their layer."""
    for directory, order in SUBDIRECTORY_ORDERS.items():
        if source_path.is_relative_to(directory) and header_path.is_relative_to(directory):
            source_index, header_index = (order.index(str(path.parent.relative_to(directory)))
                                          for path in (source_path, header_path))
            return header_index <= source_index or header_path.name.endswith(".pb.h")
    return has_dependency(source_path.parts[0], header_path.parts[0])


def main() -> int:
    error_count = 0
    for path in sorted([*SOURCE_DIRECTORY.rglob("*.cc"), *SOURCE_DIRECTORY.rglob("*.h")]):
        source_path = path.relative_to(SOURCE_DIRECTORY)
        for line_number, line in enumerate(path.read_text().splitlines(), 1):
            match = INCLUDE_PATTERN.match(line)
            if match and not is_include_allowed(source_path, PurePath(match[1])):
                print(f"src/{source_path}:{line_number}: error: {source_path.parent} may not include {match[1]}")
                error_count += 1
    return 1 if error_count else 0


if __name__ == "__main__":
    sys.exit(main())
