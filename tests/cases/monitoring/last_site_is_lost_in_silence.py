"""Right: `site_steered` is 1 only while frames reach that site (O23), and SpanclockSiteLost fires
within a minute at 10 s scrapes (O24).
Trigger: the last site that gives time is lost, while servers that only vote keep the majority. In
the control two of those share a site, which gives time. See prom.py for what it needs."""
import sys

from prom import Watched, until
from world import verdict

SITES = {"a1": "a", "a2": "a", "v1": "x", "v2": "y", "v3": "z"}
if sys.argv[1:] == ["control"]:
    SITES["v2"] = "x"
with Watched() as w:
    w.init(SITES)
    w.start(*SITES)
    w.host("h", "a")
    words = ["settings", "set", *(f"--no-unmasked-site={site}" for site in set(SITES.values()))]
    until(lambda: w.admin(*words).returncode == 0, 10, "sites stay unmasked")
    w.healthy()
    w.watch(SITES)
    w.kill("a1", "a2", "h")
    fired = until(lambda: ("SpanclockSiteLost", "firing") in w.alerts(), 70)
    steered = w.values('spanclock_server_site_steered{host_site="a"}')
    verdict(
        not fired,
        (
            f"SpanclockSiteLost {'fires' if fired else 'is silent after 70 s'}; site_steered:"
            f" {steered}; firing: {[name for name, state in w.alerts() if state == 'firing']}"
        ),
    )
