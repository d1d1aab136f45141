"""Right: the `opencommands` that docs/utc.md names are known to chronyd. They are named after
chronyc's commands, so chronyc must know them too. A chronyd of 4.7 or later, which has that
directive, must also start with them. It has no source, and leaves the clock alone.
Trigger: the manual's words. The control has `tracking` alone."""

import os
import re
import sys
from pathlib import Path

from sandbox import ROOT, sh

chronyd = Path(os.environ["CHRONYD"])
chronyc = next(chronyd.parent.parent.glob("*bin/chronyc"))


def starts(words: list[str]) -> bool:
    Path("chrony.conf").write_text(
        f"opencommands {' '.join(words)}\nbindcmdaddress /\npidfile /run/t/chronyd.pid\n"
    )
    return "Timeout reached" in sh(f"{chronyd} -x -d -U -u root -t 1 -f /run/t/chrony.conf").stdout


def is_command(word: str) -> bool:
    return "Unrecognized command" not in sh(f"{chronyc} -h 127.0.0.1 {word}").stdout


manual = Path(ROOT, "docs/utc.md").read_text()
sentence = re.search(r"`opencommands`, leave it `(\w+)` and `(\w+)`", manual)
if not sentence or is_command("nonsense"):
    print("could not set the scene: the manual's sentence or chronyc's complaint has changed")
    sys.exit(2)
words = ["tracking"] if sys.argv[1:] == ["control"] else list(sentence.groups())
unknown = [word for word in words if not is_command(word)]
refused = starts(["tracking"]) and not starts(words)
print(f"of {words}, chronyc doesn't know {unknown}; chronyd refuses them: {refused}")
sys.exit(1 if unknown or refused else 0)
