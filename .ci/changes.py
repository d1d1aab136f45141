"""Asks git what has changed, and says which checks that bears on."""

import re
import subprocess
from pathlib import Path

from check import ROOT


def git(*words: str) -> list[str]:
    return subprocess.check_output(["git", *words], cwd=ROOT, text=True).splitlines()


def is_commit(name: str) -> bool:
    return subprocess.run(["git", "rev-parse", "--verify", "--quiet", f"{name}^{{commit}}"],
                          cwd=ROOT, capture_output=True).returncode == 0


def files(*patterns: str) -> list[str]:
    """Those that git tracks, or will."""
    listed = git("ls-files", "--cached", "--others", "--exclude-standard", *patterns)
    return sorted(name for name in listed if (ROOT / name).exists())


def changed_since(commit: str) -> set[str]:
    """With changes that are not committed yet. In a clone that lacks the commit, every file."""
    if not is_commit(commit):
        return set(files())
    changed = git("diff", "--name-only", commit) + git("ls-files", "--others", "--exclude-standard")
    return set(changed) & set(files())


def start_of_branch() -> str:
    trunk = next(name for name in ("@{upstream}", "main", "HEAD") if is_commit(name))
    return git("merge-base", "HEAD", trunk)[0]


def untouched_sources(changed: set[str], build: Path) -> set[str]:
    """The sources of which the build knows that they include no changed file."""
    if any(Path(name).name == ".clang-tidy" for name in changed):
        return set()
    paths = {str(ROOT / name) for name in changed}
    listing = subprocess.run(["ninja", "-t", "deps"], cwd=build, capture_output=True, text=True)
    untouched: set[str] = set()
    touched: set[str] = set()
    # Each paragraph names an object, then its source, then its headers.
    for paragraph in listing.stdout.split("\n\n"):
        names = [line.strip() for line in paragraph.splitlines()[1:] if "/usr/" not in line[:9]]
        inputs = [str((build / name).resolve()) for name in names]
        if inputs:
            (touched if paths.intersection(inputs) else untouched).add(inputs[0])
    return {source.removeprefix(f"{ROOT}/") for source in untouched - touched}


def patterns_for(changed: set[str]) -> list[str]:
    """The lint of each changed file, each changed case, and each changed scenario."""
    patterns = ["lint/all-but-clang-tidy"]
    for name in sorted(changed):
        if name.endswith((".c", ".cc")):
            patterns.append(f"lint/{name}")
        elif case := re.fullmatch(r"tests/(cases/(?!kit/)\w+/[\w-]+)\.(py|sh|toml)", name):
            patterns.append(case[1])
        elif re.fullmatch(r"(scenarios|tests/sim/(faults|regressions))/.*\.toml", name):
            patterns.append(f"test/*.Passes/{Path(name).stem.replace('-', '_')}")
    return patterns
