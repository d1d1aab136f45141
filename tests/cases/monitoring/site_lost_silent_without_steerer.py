"""Right: SpanclockSiteLost fires within a minute at 10 s scrapes, from one surviving server (O24).
Trigger: the lost site held half of the servers, as either does in docs/kubernetes.md. In the
control the other site has four. See prom.py for what it needs."""
import sys

from prom import Watched, until
from world import verdict

S = {f"a{n}": "a" for n in range(4 if sys.argv[1:] == ["control"] else 3)} | {
    f"b{n}": "b" for n in range(3)
}
with Watched() as w:
    w.init(S)
    w.start(*S)
    w.host("ha", "a")
    w.host("hb", "b")
    w.healthy()
    w.watch(S)
    w.kill("b0", "b1", "b2", "hb")
    fired = until(lambda: ("SpanclockSiteLost", "firing") in w.alerts(), 70)
    verdict(
        not fired,
        (
            f"SpanclockSiteLost {'fires' if fired else 'is silent after 70 s'}; firing:"
            f" {[a for a, state in w.alerts() if state == 'firing']}"
        ),
    )
