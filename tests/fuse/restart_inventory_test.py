"""Each data member of the mount daemon must have a rule in src/fuse/restart/inventory.md."""
import fnmatch
import re
import unittest
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
RULES = {"handed over", "finished", "cautious"}
# See journal/restart-inventory.md.
KNOWN_GAPS = {("fuse/nodes/node_state.h", "answered_creations")}
# The members of other structures belong to a request, or to a listed member.
STATE_STRUCTURES = {"Node", "NodeGroup", "PageState", "SizeState", "SpoolState", "Client::Components"}
STATELESS_TYPE = re.compile(r"(mutable )?(const|static|using|friend|enum|struct|class|Condition|TaskScope|Semaphore|Mutex|"
                            r"Callback|RecordHandler|std::function|std::(optional|unique_ptr)<(ThreadPool|Semaphore)>)(?!\w)")


def remove_nested_text(text: str, pattern: str, replacement: str) -> str:
    while (reduced_text := re.sub(pattern, replacement, text)) != text:
        text = reduced_text
    return text


def find_members(source: str) -> set[str]:
    """Returns the mutable data members of the outermost classes, without references and raw pointers."""
    source = re.sub(r"//.*|/\*.*?\*/|ABSL_GUARDED_BY\(.*?\)", "", source)
    members = set()
    for kind, name, body in re.findall(r"^(class|struct) ([\w:]+)[^;{]*\{\n(.*?)^\};", source, re.M | re.S):
        if kind == "struct" and name not in STATE_STRUCTURES:
            continue
        body = remove_nested_text(re.sub(r"^ (public|protected|private):", "", body, flags=re.M), r"\{[^{}]*\}", ";")
        for statement in (" ".join(text.split()) for text in body.split(";")):
            declaration = remove_nested_text(statement.partition(" = ")[0], r"<[^<>]*>", "")
            match = re.fullmatch(r"[\w: ]+ (\w+)", declaration)
            if match and not STATELESS_TYPE.match(statement):
                members.add(match[1])
    return members


def list_members() -> set[tuple[str, str]]:
    paths = [*SOURCE_DIRECTORY.glob("fuse/**/*.h"), SOURCE_DIRECTORY / "client/client.cc"]
    return {(str(path.relative_to(SOURCE_DIRECTORY)), name) for path in paths for name in find_members(path.read_text())}


def list_rows() -> list[tuple[list[str], list[str], str]]:
    """Returns the patterns of the files and of the members, and the rule."""
    rows = re.findall(r"^\| (`.*?) \| (.*?) \| (.*?) \| \S.* \|$",
                      (SOURCE_DIRECTORY / "fuse/restart/inventory.md").read_text(), re.M)
    return [(re.findall(r"`(.*?)`", paths), re.findall(r"`(.*?)`", names), rule) for paths, names, rule in rows]


def select_members(members: set[tuple[str, str]], paths: list[str], names: list[str]) -> set[tuple[str, str]]:
    return {(path, name) for path, name in members if any(fnmatch.fnmatch(path, pattern) for pattern in paths)
            and any(fnmatch.fnmatch(name, pattern) for pattern in names)}


def find_members_without_rule(members: set[tuple[str, str]]) -> set[tuple[str, str]]:
    return members.difference(*(select_members(members, paths, names) for paths, names, rule in list_rows() if rule in RULES))


class RestartInventoryTest(unittest.TestCase):
    def test_each_member_has_a_rule(self):
        self.assertEqual(find_members_without_rule(list_members()), KNOWN_GAPS,
                         "decide what a new daemon does without this state, and add it to src/fuse/restart/inventory.md")

    def test_each_entry_has_a_member(self):
        members = list_members()
        self.assertEqual([name for paths, names, _ in list_rows() for name in names
                          if not select_members(members, paths, [name])], [])

    def test_new_member_has_no_rule(self):
        path = "fuse/handlers/trash_handlers.h"
        source = (SOURCE_DIRECTORY / path).read_text().replace(
            " private:\n", " private:\n  std::map<uint64_t, std::function<void()>> names_{};\n  bool is_set_ = false;\n")
        self.assertEqual(find_members_without_rule({(path, name) for name in find_members(source)}),
                         {(path, "names_"), (path, "is_set_")})


if __name__ == "__main__":
    unittest.main()
