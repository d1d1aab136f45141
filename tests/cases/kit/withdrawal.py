"""What the logs of `references` say of a stamp, once a wrong reference is off the list."""

import json
import sys
from typing import NoReturn

from sandbox import sh


def settings(flags: str) -> None:
    assert sh(f"spanclock settings set {flags} --config c/admin.toml").returncode == 0


def judge_conversion(earliest: int, latest: int, before: int, after: int) -> NoReturn:
    """`before` and `after` are UTC on both sides of the stamp."""
    done = sh(f"spanclock utc convert --json --log c/servers {earliest},{latest}")
    if done.returncode != 0:
        print("`utc convert` gave no sure bounds")
        sys.exit(0)
    utc = json.loads(done.stdout)
    miss = max(utc["earliest_ns"] - after, before - utc["latest_ns"], 0)
    print(f"`utc convert` exited 0, and its bounds missed UTC by {miss / 1e6:.1f} ms")
    sys.exit(1 if miss else 0)
