"""A step of every wall clock in `net`, and whether it met the conditions of the promise (C26)."""

import time

from net import MS, Net, raw
from ordering import no_scene
from stalls import Stalls


class AllStep:
    def __init__(self, net: Net, step: int, apart_s: float) -> None:
        self.net, self.began = net, raw()
        for name in net.R.sample(everyone := net.core + net.hosts, len(everyone)):
            net.jump(name, wall=step)
            time.sleep(apart_s)
        self.took = raw() - self.began

    def check_scene(self, stalls: Stalls) -> None:
        """Exits 2 if a busy machine took the steps past 150 ms, or a round trip past 80."""
        delays = [map(int, line.split()) for line in open(self.net.D / "wire.late")]
        late = max((ns for at, ns in delays if 0 < at - self.began < 250 * MS + ns), default=0)
        # The wire can't see how long a server waited to run.
        late = max(late, stalls.worst(self.began, self.began + 250 * MS))
        round_trip = late + 2000 * max(self.net.delay.values())
        if self.took > 150 * MS or round_trip > 80 * MS:
            no_scene(f"the steps took {self.took // MS} ms, and a round trip {round_trip // MS}")
