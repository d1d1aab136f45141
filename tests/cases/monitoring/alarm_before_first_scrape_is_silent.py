"""Right: a disproved floor raises an alarm (C15), and SpanclockAssumptionBroken fires for it (O24).
Trigger: the alarm comes before Prometheus first scrapes that server, here because monitoring is set
up right after the deployment. In the control Prometheus has scraped before `found`. See prom.py for
what it needs."""
import sys

from prom import Watched, until
from world import verdict

control = sys.argv[1:] == ["control"]
S = {f"{site}{n}": site for site in "ab" for n in (1, 2, 3)}
with Watched() as w:
    # far too far apart for loopback
    w.init(S, "--place", "a,40.78,-74.07", "--place", "b,41.88,-87.63")
    w.unfounded.clear()
    w.start(*S)
    if control:
        w.watch(S)
        until(lambda: len(w.values("spanclock_server_alarms_total")) == 6, 20, "no scrape")
    w.admin("found")
    until(lambda: w.events("alarm"), 10, "no alarm")
    if not control:
        w.watch(S)
    fired = until(lambda: ("SpanclockAssumptionBroken", "firing") in w.alerts(), 45)
    raised = sum(w.values("spanclock_server_alarms_total").values())
    verdict(
        not fired,
        (
            f"Prometheus counts {raised:.0f} alarms, and SpanclockAssumptionBroken"
            f" {'fires' if fired else 'is silent 45 s later'}"
        ),
    )
