"""Usage: unity_groups.py ROOT. Reads a target and a source from each line, and prints unity.cmake's
calls for the groups of sources that may be compiled as one file.

A source in a group sees the private names of those before it, and their headers. That can be an
error, or can silently change what a name means. So no source follows one that brings in a name
which it mentions. Declarations are found by clang-format's layout, in which each starts a line.
"""

import re
import sys
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from pathlib import Path

MOST_IN_GROUP = 12  # so that no one compilation holds up a build
INCLUDE_FOLDERS = ["src", "lab", "tests", "include", "examples", "bench", "."]
NOT_CODE = re.compile(r'''//(?! namespace\n).*|/\*(?s:.*?)\*/|R"(\w*)\((?s:.*?)\)\1"|'''
                      r'''"(?:\\.|[^"\\\n])*"|(?<!\w)'(?:\\.|[^'\\])*\'''')
UNQUALIFIED_NAME = re.compile(r"(?<![\w.])(?<!->)(?<!::)[A-Za-z_]\w*")
ANNOUNCED = re.compile(r"(?m)^(?:class|struct) (\w+);")
UNNAMED_NAMESPACE = re.compile(r"(?ms)^namespace \{$(.*?)^\}  // namespace$")
# Each of these can change a later source that doesn't name it.
REACHES_FAR = re.compile(r"(?m)^(#\s*(define|undef|pragma)|using namespace (?!.*_literals;))")


@dataclass
class Source:
    path: Path
    private: set[str]
    headers: set[Path]


@cache
def code_of(path: Path) -> str:
    return NOT_CODE.sub("", path.read_text())


@cache
def mentioned(path: Path) -> set[str]:
    return set(UNQUALIFIED_NAME.findall(code_of(path)))


@cache
def headers_of(path: Path, root: Path) -> frozenset[Path]:
    """The project's own, at any depth."""
    found: set[Path] = set()
    for name in re.findall(r'(?m)^#include "(.+)"', path.read_text()):
        places = [path.parent / name, *(root / folder / name for folder in INCLUDE_FOLDERS)]
        if header := next((place.resolve() for place in places if place.exists()), None):
            found |= {header} | headers_of(header, root)
    return frozenset(found)


def declared_by(line: str) -> list[str]:
    """The name that a line declares, unless that is a member's or a test's."""
    line = re.sub(r"\[\[.*?\]\]|\b(alignas|decltype)\(.*?\)|\bfinal\b", "", line)
    while (shorter := re.sub(r"<[^<>]*>", "", line)) != line:
        line = shorter
    head = re.split(r"[(={;\[]| : ", line)[0].strip()
    return re.findall(r"(?<=[ *&])[A-Za-z_]\w*$", head)


def private_names(code: str) -> set[str]:
    """Outside an unnamed namespace, a function is public unless it is static."""
    names = set()
    for index, part in enumerate(UNNAMED_NAMESPACE.split(code)):
        for line in re.findall(r"(?m)^(?!namespace\b[^=\n]*$)[A-Za-z_\[].*", part):
            if index % 2 or re.match(r"static|const|using|namespace|struct|class|enum", line):
                names.update(declared_by(line))
    for enumerators in re.findall(r"(?m)^enum (?!class)[^{;]*\{([^}]*)", code):
        names.update(UNQUALIFIED_NAME.findall(enumerators))
    return names


@cache
def types_and_constants(header: Path) -> set[str]:
    lines = re.findall(r"(?m)^(?:struct|class|enum|using|inline constexpr) .*", code_of(header))
    return {name for line in lines if not ANNOUNCED.match(line) for name in declared_by(line)}


@cache
def announced(path: Path) -> set[str]:
    return set(ANNOUNCED.findall(code_of(path)))


def may_follow(later: Source, earlier: Source) -> bool:
    foreign = set().union(*map(types_and_constants, earlier.headers - later.headers))
    foreign = foreign.difference(*map(announced, {later.path} | later.headers))
    return not any((earlier.private | foreign) & mentioned(file)
                   for file in {later.path} | (later.headers - earlier.headers))


def groups_of(paths: list[Path], root: Path) -> list[list[Path]]:
    groups: list[list[Source]] = []
    for path in paths:
        if REACHES_FAR.search(code_of(path)):
            continue
        source = Source(path, private_names(code_of(path)), set(headers_of(path, root)))
        fitting = (group for group in groups if len(group) < MOST_IN_GROUP and
                   all(may_follow(source, member) for member in group))
        if group := next(fitting, None):
            group.append(source)
        else:
            groups.append([source])
    return [[source.path for source in group] for group in groups if len(group) > 1]


def main() -> None:
    sources = defaultdict(list)
    for line in sys.stdin.read().splitlines():
        target, path = line.split("\t")
        sources[target].append(Path(path))
    for target, paths in sources.items():
        for number, group in enumerate(groups_of(paths, Path(sys.argv[1]))):
            quoted = " ".join(f'"{path}"' for path in group)
            print(f"spanclock_unite({target} {target}_{number} {quoted})")


if __name__ == "__main__":
    main()
