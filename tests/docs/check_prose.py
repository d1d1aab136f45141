#!/usr/bin/env python3
"""Checks that the manual describes today's product, and that no argument hides in a table."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

from check_links import ROOT, prose

LONGEST_CELL = 50  # words
# Upgrades concern old releases, the proof covers an upgrade, and measurements compare with them.
MAY_NAME_RELEASES = ("docs/upgrades.md", "docs/safety.md", "docs/performance/")
# Each of its rows is a step of a proof.
MAY_HAVE_LONG_CELLS = ("docs/safety.md",)


def this_release() -> str:
    return str(re.findall(r"(?m)^## (\d+\.\d+\.\d+)$", (ROOT / "CHANGELOG.md").read_text())[0])


def faults(page: Path) -> Iterator[str]:
    name = str(page.relative_to(ROOT))
    text = re.sub(r"\]\([^)]*\)", "]", prose(page))  # a reader doesn't see a link's target
    if not name.startswith(MAY_NAME_RELEASES):
        for release in set(re.findall(r"(?<![\d.])0\.\d+\.\d+(?!\.?\d)", text)) - {this_release()}:
            yield f"{name}: it names release {release}; move that to docs/upgrades.md"
    if not name.startswith(MAY_HAVE_LONG_CELLS):
        for row in re.findall(r"(?m)^\|.*", text):
            for cell in row.split("|"):
                if len(cell.split()) > LONGEST_CELL:
                    yield f"{name}: this cell needs a paragraph of its own:{cell[:60]}..."


if __name__ == "__main__":
    pages = [ROOT / "README.md", *sorted((ROOT / "docs").rglob("*.md"))]
    sys.exit("\n".join(fault for page in pages for fault in faults(page)) or None)
