"""The usual half-width in `net`, for cases that judge a growth of under a millisecond."""

import statistics
import time
from collections.abc import Callable

from net import raw, until
from stalls import Stalls


class UsualWidth:
    def __init__(self, width: Callable[[], float], apart_s: float) -> None:
        self.width, self.apart_s, self.stalls = width, apart_s, Stalls()
        self.periods: dict[float, tuple[int, int]] = {}

    def measure(self) -> float:
        began, seen = raw(), []
        for _ in range(40):
            seen.append(self.width())
            time.sleep(self.apart_s)
        median = round(statistics.median(seen), 2)
        self.periods[median] = began, raw()
        return median

    def settled(self, limit: float) -> float:
        """The first that is under the limit."""
        return float(until(lambda: (m := self.measure()) < limit and m, 20, "too wide at first"))

    def check_scene(self, median: float) -> None:
        """Exits 2 if the machine stalled while that was measured."""
        self.stalls.check_scene(*self.periods[median])
