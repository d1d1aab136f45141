#!/usr/bin/env python3
"""Checks that the README has one line for each row of docs/known-issues.md, and no other.

A row's line is its first sentence. It stands under the title of the row's section, or under
"Wrong answers" if that sentence is in bold. The lines of a group may come in any order.
"""

import re
import sys
from collections import Counter
from collections.abc import Iterator

from check_links import ROOT

Line = tuple[str, str]  # its group's title, and its text


def sections(text: str, marker: str) -> dict[str, str]:
    _, *parts = re.split(rf"(?m)^{marker} (.*)\n", text)
    return dict(zip(parts[::2], parts[1::2]))


def first_sentence(cell: str) -> str:
    plain = re.sub(r"\[([^]]*)\]\([^)]*\)", r"\1", cell).replace("**", "")
    return re.split(r"(?<=\.) ", plain)[0]


def described(page: str) -> Iterator[Line]:
    for title, text in sections(page, "##").items():
        for cell in re.findall(r"(?m)^\| (?!what happens |--- )(.*?) \|", text):
            yield "Wrong answers" if cell.startswith("**") else title, first_sentence(cell)


def listed(readme: str) -> Iterator[Line]:
    for title, text in sections(sections(readme, "##")["Known issues"], "###").items():
        for line in re.findall(r"(?m)^- (.*)", text):
            yield title, line


def faults(page: str, readme: str) -> Iterator[str]:
    rows, lines = Counter(described(page)), Counter(listed(readme))
    for title, line in rows - lines:
        yield f'README.md: under "### {title}", add: - {line}'
    for title, line in lines - rows:
        yield f'README.md: no row of docs/known-issues.md has this line of "{title}": {line}'


if __name__ == "__main__":
    texts = [(ROOT / name).read_text() for name in ("docs/known-issues.md", "README.md")]
    sys.exit("\n".join(faults(*texts)) or None)
