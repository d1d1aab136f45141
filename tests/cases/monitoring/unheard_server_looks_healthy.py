"""Right: a member that is cut off shows in SpanclockServerMissing and SpanclockMajorityAtRisk
(O24), and fails /readyz, which gates restarts (O21, O33).
Trigger: what one follower of three sends to the other servers is dropped, while it still hears
them. The control cuts both ways. refuse_ms is 6, so that its span is unreadable after 17 s and not
12 minutes. See prom.py for what it needs."""
import sys
import time
import urllib.error

from prom import DIRECT, Watched, until
from world import verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with Watched(relayed=True) as w:

    def ready(name):
        try:
            return DIRECT.open(f"http://{w.http(name)}/readyz", timeout=3).status
        except urllib.error.HTTPError as error:
            return error.code

    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 6)
    w.start(*S)
    for h in H:
        w.host(h, "east")
    w.healthy()
    w.watch(S, 2)
    steerer = w.status()["steerer"]
    mute, other = (s for s in S if s != steerer)
    w.cuts |= {(w.number(mute), w.number(s)) for s in (steerer, other)}
    if sys.argv[1:] == ["control"]:
        w.cut([mute], [steerer, other])
    time.sleep(40)
    alerts, codes = sorted({name for name, _ in w.alerts("10s")}), [
        ready(s) for s in (mute, other, steerer)
    ]
    status = w.admin("status", "--check")
    print(status.stdout)
    line = (
        f"40 s after the cut, pending or firing: {alerts}; /readyz gives {codes}, the cut server's"
        f" first; status --check exits {status.returncode}"
    )
    if codes == [200] * 3:  # so a rolling restart goes on
        w.kill(other)
        refused = until(lambda: not any(map(w.now, H)), 25)
        line += f"; with the next server stopped, the hosts {'refuse' if refused else 'go on'}"
    verdict("SpanclockMajorityAtRisk" not in alerts or codes[0] == 200, line)
