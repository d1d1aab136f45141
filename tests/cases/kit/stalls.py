"""Lets a case ask whether the machine stalled while it measured something.

Stalls may explain a wide span or a timeout, but never a wrong answer."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "support"))
from stall_watch import StallWatch, raw  # noqa: E402


class Stalls(StallWatch):
    def share(self, start: int, end: int) -> float:
        return self.worst(start, end) / (end - start)

    def check_scene(self, start: int, end: int = 0) -> None:
        """Exits 2 if a core has lost over a tenth of that time, which by default ends now."""
        if (share := self.share(start, end or raw())) > 0.1:
            print(f"could not set the scene: a core was stalled for {share:.0%} of the time")
            sys.exit(2)
