#!/usr/bin/env python3
"""Prints a unity group for each source argument, as a CMake list of numbers.

Two sources share a group only if neither mentions a name that the other declares for itself alone.
"""
import re
import sys
from dataclasses import dataclass
from pathlib import Path

MAX_GROUP_SIZE = 12
IGNORED_TEXT = re.compile(r'//[^\n]*|"(?:\\.|[^"\\\n])*"|alignas\(\w+\) ')
ANONYMOUS_NAMESPACE = re.compile(r"^namespace \{\n(.*?)^\}  // namespace$", re.DOTALL | re.MULTILINE)
# clang-format starts each declaration of a namespace in the first column.
DECLARATION = re.compile(r"^(?:(?:struct|class|enum class|enum|using) (\w+)\b(?!::)"
                         r"|(?!TEST|TYPED_|INSTANTIATE_|template |using )[\w\[](?:[^=(){};<]|<[^;{]*?>)*?(\w+)(?: =|[({\[;]))",
                         re.MULTILINE)
# These affect all code that follows them. <linux/tcp.h> conflicts with <netinet/tcp.h>.
DIRECTIVE = re.compile(r"^(?:#define |using namespace |using enum |#include <linux/tcp\.h>)", re.MULTILINE)


@dataclass
class Group:
    source_count: int
    local_names: set[str]
    used_names: set[str]

    def accepts(self, other: "Group") -> bool:
        return (self.source_count + other.source_count <= MAX_GROUP_SIZE
                and self.local_names.isdisjoint(other.used_names) and other.local_names.isdisjoint(self.used_names))

    def merge(self, other: "Group") -> None:
        self.source_count += other.source_count
        self.local_names |= other.local_names
        self.used_names |= other.used_names


def read_source(path: Path) -> Group:
    text = path.read_text()
    local_code = IGNORED_TEXT.sub("", "".join(ANONYMOUS_NAMESPACE.findall(text)))
    local_names = {type_name or name for type_name, name in DECLARATION.findall(local_code)}
    return Group(MAX_GROUP_SIZE if DIRECTIVE.search(text) else 1, local_names,
                 set(re.findall(r"\w+", IGNORED_TEXT.sub("", text))))


def assign_groups(paths: list[Path]) -> list[int]:
    groups: list[Group] = []
    indexes = []
    for source in map(read_source, paths):
        index = next((index for index, group in enumerate(groups) if group.accepts(source)), len(groups))
        if index == len(groups):
            groups.append(source)
        else:
            groups[index].merge(source)
        indexes.append(index)
    return indexes


if __name__ == "__main__":
    print(*assign_groups([Path(argument) for argument in sys.argv[1:]]), sep=";", end="")
