"""Right: only clones show as `duplicate` (O22), and `status --check` passes for a healthy cluster
(O7). Trigger: agents are restarted 0.15 s after their first start, with servers that have several
reply threads, as by default. No packet is lost, late or repeated. `control` restarts them after 2 s
instead."""
import json
import signal
from time import sleep

from net import B, Net, sys, verdict

with Net([3], hosts=3, direct=True, remote=False, burst=1) as n:
    for s in n.core:
        f = n.D / f"{s}.toml"
        f.write_text(f.read_text().replace("reply_threads=1", "reply_threads=4"))
    n.up()
    hosts = [f"gw{k}" for k in range(20)]
    for h in hosts:
        n.argv[h] = [
            B + "spanclock-agent",
            "--config",
            n.D / "c/hosts/a/agent.toml",
            "--page",
            n.M / f"{h}.page",
            "--name",
            h,
        ]
    for group in (hosts[:5], hosts[5:10], hosts[10:15], hosts[15:]):
        n.start(*group)
        sleep(2 if "control" in sys.argv else 0.15)
        n.kill(*group, how=signal.SIGTERM)
        n.start(*group)
        sleep(0.7)
    sleep(35)
    listed = {h["name"]: h["state"] for h in json.loads(n.cli("hosts", "--json").stdout)["hosts"]}
    verdict(
        bool(listed),
        (
            f"35 s later {len(listed)} of 20 healthy hosts are in trouble: {listed}; `status"
            f" --check` exits {n.cli('status', '--check').returncode}"
        ),
    )
