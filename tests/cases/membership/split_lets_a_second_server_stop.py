"""Right: `member wait-to-stop` lets no server go while the cluster lacks another (O32), and an
alert tells of two steerers.
Trigger: s5 is cut off from the others, and recovered alone. The command and Prometheus reach all
five. In the control s5 is only cut off, while it steers."""

import shutil
import subprocess
import sys

from prom import Watched
from world import BIN, until, verdict

control = sys.argv[1:] == ["control"]
OTHERS = ["s1", "s2", "s3", "s4"]
SERVERS = [*OTHERS, "s5"]
ALERT = 'ALERTS_FOR_STATE{alertname="SpanclockClusterSplit"}'  # when it last came on
with Watched(relayed=True) as w:
    w.init(dict.fromkeys(SERVERS, "east"), "--unmasked-site", "east")
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*SERVERS)
    w.healthy()
    w.watch(SERVERS, every=1)
    until(lambda: w.admin("steer", "transfer", "s5").returncode == 0, 10, "s5 doesn't steer")
    w.cut(OTHERS, ["s5"])
    until(lambda: w.status().get("steerer") in OTHERS, 10, "no takeover")
    if not control:
        apart = set(w.cuts)
        w.admin("settings", "set", "--poll-ms", 300)
        w.cut(OTHERS, ["outside"])
        until(
            lambda: w.admin("recover", "--yes", config="other.toml").returncode == 0,
            20,
            "s5 is not recovered",
        )
        w.cuts = apart
        until(lambda: "split" in w.admin("status").stdout, 10, "no split is reported")
    w.procs["hook"] = hook = subprocess.Popen(
        [BIN / "spanclock", "member", "wait-to-stop", "s1", "--config", w.dir / "prod/admin.toml"]
    )
    until(lambda: hook.poll() is not None, 17)
    # One slow scrape or save breaks the alert off. It must come on, and stay so for 5 s.
    lasting = f"time() - {ALERT} > 5"
    alerted = bool(w.query(ALERT) if control else until(lambda: w.query(lasting), 30))
    let_go = hook.poll() is not None
    verdict(
        let_go or alerted == control,
        f"s1 {'may stop' if let_go else 'waits'}, and the alert is {'on' if alerted else 'off'}",
    )
