"""How a case ends."""

import signal
import sys
from collections.abc import Callable
from pathlib import Path
from subprocess import Popen
from typing import Any, NoReturn

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "support"))
from check import LATE  # noqa: E402

# Each of these describes a crash or a wrong read that it has seen, or gives "". Those fail any case
# that doesn't mean them (meant.toml), and no stall excuses a late case that has one.
_watches: list[Callable[[], str]] = []


def watch_for_crash(process: "Popen[bytes]") -> "Popen[bytes]":
    def crash() -> str:
        as_meant = process.poll() in (None, 0, -signal.SIGKILL, -signal.SIGTERM)
        return "" if as_meant else f"SEEN crash: a process ended by itself: {process}"

    _watches.append(crash)
    return process


def watch_for_disorder(count: Callable[[], int]) -> None:
    _watches.append(lambda: f"SEEN disorder: {n} reads" if (n := count()) else "")


def require_soundness() -> None:
    """Ends the case as wrong if a process has crashed, or reads were out of order. An open case
    calls this before its verdict, so that the failure that it is known for hides neither."""
    if seen := [text for check in _watches if (text := check())]:
        verdict(True, "; ".join(seen))


def verdict(broken: object, figure: object, late: object = False) -> NoReturn:
    """Prints the figure, and exits. `late` is for a width or a deadline that a stall of the machine
    could spoil, and `broken` for all else, such as reads out of order."""
    if seen := [text for watch in _watches if (text := watch())]:
        print(*seen, sep="\n")
        broken = broken or late
    print(figure)
    sys.exit(1 if broken else LATE if late else 0)


class Status(dict[str, Any]):
    """What `spanclock status --json` printed. If no server answered within the command's timeout,
    then a case that goes on to use the answer has met lateness, and not a wrong answer."""

    def __missing__(self, key: str) -> NoReturn:
        if self.get("error", "").startswith("no server answers"):
            verdict(False, f"`status` gave no {key}: {self['error']}", late=True)
        raise KeyError(key)
