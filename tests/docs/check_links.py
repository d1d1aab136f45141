#!/usr/bin/env python3
"""Checks that the documentation hangs together.

Each link in a Markdown file must lead to a file and a heading that exist, and so must each path of
a page that any other file names. Each page of the manual must be in the manual's index.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
INDEXED = ["docs"]


def sources() -> Iterator[Path]:
    for top in ROOT.iterdir():
        if not re.fullmatch(r"build.*|dist|\.git|\.mypy_cache", top.name):
            yield from (path for path in [top, *top.rglob("*")] if path.is_file())


def prose(page: Path) -> str:
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def headings(page: Path) -> set[str]:
    titles = re.findall(r"(?m)^#+ (.*)", prose(page))
    return {re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-") for title in titles}


def links(page: Path) -> Iterator[tuple[Path, str]]:
    for path, heading in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose(page)):
        yield (page.parent / path).resolve() if path else page, heading


def mentions(file: Path) -> Iterator[tuple[Path, str]]:
    pattern = r"(?<![\w/])((?:docs|journal)/[\w/-]+\.md)#?([\w-]*)"
    for path, heading in re.findall(pattern, file.read_text(errors="replace")):
        yield ROOT / path, heading


def faults() -> Iterator[str]:
    for file in sources():
        for target, heading in [*mentions(file), *(links(file) if file.suffix == ".md" else [])]:
            if not target.exists():
                yield f"{file}: there is no {target}"
            elif heading and heading not in headings(target):
                yield f"{file}: {target} has no heading #{heading}"
    for folder in INDEXED:
        index = ROOT / folder / "README.md"
        listed = {index, *(target for target, _ in links(index))}
        for page in set(index.parent.rglob("*.md")) - listed:
            yield f"{index}: it doesn't list {page}"


if __name__ == "__main__":
    sys.exit("\n".join(sorted(set(faults()))).replace(f"{ROOT}/", "") or None)
