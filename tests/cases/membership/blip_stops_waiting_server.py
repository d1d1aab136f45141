"""Right: `member wait-to-stop` lets no server stop as the second one down (docs/commands.md,
docs/kubernetes.md), and the cluster returns by itself once a passing fault has ended (C37).
Trigger: s1 is down, and s2 waits to stop, as in the chart's preStop hook. s3 is paused for 13 s. As
a kubelet does, s2 is replaced when its hook ends, with any exit code. The control has no pause."""

import signal
import subprocess
import sys

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    for name in ("h1", "h2", "h3"):
        w.host(name, "east")
    until(lambda: w.admin("status", "--check", "--servers-only").returncode == 0, 20, "no cluster")
    w.power_off("s1")
    until(lambda: w.status().get("steerer") in ("s2", "s3"), 10, "no steerer")
    config = w.dir / "prod/admin.toml"
    hook = subprocess.Popen(
        [w.bin / "spanclock", "member", "wait-to-stop", "s2", "--config", config],
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        if not hook.stderr or "Waiting for s1" not in hook.stderr.readline():
            sys.exit(2)
        if not control:
            w.signal(signal.SIGSTOP, "s3")
        ended = until(lambda: hook.poll() is not None, 13)
    finally:
        hook.kill()
        hook.wait()
    w.signal(signal.SIGCONT, "s3")
    if ended:
        w.power_off("s2")
        w.start("s2")
    steerer = until(lambda: w.status().get("steerer"), 15)
    verdict(
        not steerer,
        f"the hook {f'exits {hook.returncode}' if ended else 'waits on'}; after the pause "
        f"{steerer or 'nobody'} steers; waits: {[wait['why'] for wait in w.status()['waits']]}",
    )
