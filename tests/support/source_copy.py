"""An edited copy of this tree, for builds whose changes must never be in the real one."""

import shutil
import subprocess
from pathlib import Path
from typing import Mapping

ROOT = Path(__file__).resolve().parents[2]


def copy_tree(folder: Path, edited: Mapping[Path, str]) -> None:
    """Copies the tree to `folder`, with the texts in `edited` in place of those files' own.

    A file that is already right is left alone, so that the next build is incremental.
    """
    listed = subprocess.check_output(
        ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"],
        cwd=ROOT, text=True)
    copies = {folder / name: ROOT / name for name in listed.split("\0") if (ROOT / name).is_file()}
    for stale in {*folder.glob("**/*.cc"), *folder.glob("tests/**/*.toml")} - set(copies):
        stale.unlink()
    for copy, file in copies.items():
        content = edited[file].encode() if file in edited else file.read_bytes()
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
            shutil.copymode(file, copy)
