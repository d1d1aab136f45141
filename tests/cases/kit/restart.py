"""What must follow once most servers have restarted: an operator's word ends the width, and without
one it is slewed away. The argument `unattended` leaves the word out. So does `unaided`, but
it asks for as much as with the word."""

import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

UNATTENDED = "unattended" in sys.argv
SLEW, LEAST_SLEW = 0.15, 0.05  # in ms a second
JITTER = 0.2  # in ms, of the least half-width in a second

Admin = Callable[..., subprocess.CompletedProcess[str]]


def vouch(admin: Admin, stopped: float, skipped: float = 0) -> None:
    """`stopped` is by time.monotonic(), and the clocks have since skipped so many seconds."""
    if "unaided" in sys.argv:
        return
    began = time.monotonic()
    done = admin("recover", "--yes", "--down-for", f"{int(began - stopped + skipped)}s")
    took = time.monotonic() - began
    if done.returncode != 0 or took > 5:
        print(f"WRONG: recover exits {done.returncode} after {took:.1f} s: {done.stderr}")
        sys.exit(1)


def slewing(half_width: Callable[[], float]) -> tuple[bool, str]:
    """Whether a half-width, in ms, falls at the wrong rate, and how it falls."""

    def least_in_a_second() -> float:
        seen = []
        for _ in range(50):
            seen.append(half_width())
            time.sleep(0.02)
        return min(seen)

    time.sleep(3)
    began, before = time.monotonic(), least_in_a_second()
    time.sleep(7)
    took, after = time.monotonic() - began, least_in_a_second()
    right = LEAST_SLEW * took <= before - after <= SLEW * took + JITTER
    return not right, f"the half-width went from {before:.2f} to {after:.2f} ms in {took:.1f} s"


def play_unaided(scene: Path) -> None:
    """Plays that case without the word. The control gives it."""
    words = [] if "control" in sys.argv else ["unaided"]
    sys.exit(subprocess.run([sys.executable, scene, *words]).returncode)


def play_unattended(twin: str) -> None:
    """Plays the case whose file has the twin's name, less `_unattended`."""
    scene = Path(twin).with_name(Path(twin).name.replace("_unattended", ""))
    sys.exit(subprocess.run([sys.executable, scene, "unattended", *sys.argv[1:]]).returncode)
