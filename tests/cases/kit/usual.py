"""The usual half-width in `net`, for cases that judge a growth of under a millisecond."""

import statistics
import time
from collections.abc import Callable

from net import raw, until
from stalls import Stalls


class UsualWidth:
    def __init__(self, width: Callable[[], float], apart_s: float) -> None:
        self.width, self.apart_s, self.stalls = width, apart_s, Stalls()
        self.periods: list[tuple[float, int, int]] = []

    def measure(self) -> float:
        began, seen = raw(), []
        for _ in range(40):
            seen.append(self.width())
            time.sleep(self.apart_s)
        median = round(statistics.median(seen), 2)
        self.periods.append((median, began, raw()))
        return median

    def settled(self, limit: float) -> float:
        """The first that is under the limit."""
        return float(until(lambda: (m := self.measure()) < limit and m, 20, "too wide at first"))

    def check_scene(self, last: int, limit: float) -> None:
        """Exits 2 if the machine stalled in each of the last measures that reached the limit."""
        wide = [(start, end) for median, start, end in self.periods[-last:] if median >= limit]
        if wide:
            self.stalls.check_scene(*min(wide, key=lambda period: self.stalls.share(*period)))
