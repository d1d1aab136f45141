#!/usr/bin/env python3
"""build_next.py FOLDER: builds, into FOLDER/build/bin, a stand-in for the next release.

It is this tree with the changes that a real one might make: every message and record has one more
field, and so have the settings, which use theirs from the next feature level on.
"""

import re
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))
from source_copy import ROOT, copy_tree  # noqa: E402

TARGETS = ["spanclock", "spanclock-server", "spanclock-agent", "libspanclock.so"]
# All servers must agree on a configuration's digest, so its new fields stay blank at the old level.
REPLICATED = ["src/cluster/roster.h", "src/quorum/membership.h"]
GROWN = """#include <cstdint>
namespace sc {
inline uint64_t& grown() {
  thread_local uint64_t field;
  return field = 0x1122334455667788;
}
}
"""
EDITS = {
    "CMakeLists.txt": [(r"(project\(spanclock VERSION) [\d.]+", r"\1 0.99.0")],
    "src/wire/later.h": [(r"\Z", GROWN)],
    "src/cluster/roster.h": [
        (r"(kFeatureLevel = \d+)", r"\1 + 1"),
        (r"(uint32_t feature_level = kFeatureLevel;)", r"\1 uint64_t new_setting = 0;"),
        (r"(feature_level,\s+later\([^)]+)", r"\1, new_setting")],
    "src/cli/fields.cc": [
        (r"(  settings.feature_level = .*)",
         r"\1 settings.new_setting = settings.feature_level == kFeatureLevel ? 7 : 0;")],
}


def grown(name: str, text: str) -> str:
    for pattern, replacement in EDITS.get(name, []):
        text, count = re.subn(pattern, replacement, text)
        if count != 1:
            raise SystemExit(f"{name} has {count} matches of {pattern}")
    if name in REPLICATED:
        return text
    text = re.sub(r"later\(([\w, ]+)\)\);", r"later(\1, grown()));", text)
    return text.replace("later()", "later(grown())")


def main(folder: Path) -> None:
    files = {ROOT / name for name in EDITS} | {*ROOT.glob("src/**/*.h"), *ROOT.glob("src/**/*.cc")}
    copy_tree(folder / "source",
              {file: grown(str(file.relative_to(ROOT)), file.read_text()) for file in files})
    subprocess.run(["cmake", "-S", folder / "source", "-B", folder / "build", "-G", "Ninja",
                    "--log-level=WARNING", "-DSPANCLOCK_TESTS=OFF"], check=True)
    subprocess.run(["cmake", "--build", folder / "build", "--target", *TARGETS], check=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
