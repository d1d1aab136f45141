"""Right: `key rotate use` and `retire` refuse while a server lags (S9), and commands know strays by
admin.toml.latest (docs/commands.md).
Trigger: a removed server, which is still a seed and still gets the key files, was recovered alone.
The cluster's servers are paused, so they miss each reload. In the control the stray is off."""

import json
import shutil
import signal
import sys
import time

from world import World, until, verdict

OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*OLD)
    w.healthy()
    w.power_off("s1")
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    w.start("s1")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="other.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )
    w.signal(signal.SIGSTOP, *NEW)
    if "only strays" not in json.dumps(w.status().get("waits")):
        sys.exit(2)
    if sys.argv[1:] == ["control"]:
        w.kill("s1")

    hosts = w.admin("hosts", "--timeout", 2)
    w.cli("key", "issue", "more", "--site", "east", "--dir", w.dir / "prod")
    seeds = (w.dir / "prod/hosts/more/agent.toml").read_text()
    print(f"`hosts` exits {hosts.returncode}: {(hosts.stdout + hosts.stderr).strip()}")
    print("`key issue` writes the seeds", [name for name in OLD + NEW if w.address(name) in seeds])
    codes = {}
    for step in ("add", "use", "retire"):
        done = w.cli("key", "rotate", step, "--dir", w.dir / "prod", "--timeout", 4)
        codes[step] = done.returncode
        if done.returncode:
            verdict(False, f"the steps exit {codes}: {done.stderr.splitlines()[0]}")
        w.signal(signal.SIGHUP, "s1")
        time.sleep(0.5)
    w.kill("s1")
    w.signal(signal.SIGCONT, *NEW)
    time.sleep(2)
    after = w.admin("status", "--timeout", 2)
    verdict(
        True,
        f"the steps exit {codes}, though no member took any; with the cluster back, `status` exits"
        f" {after.returncode}: {after.stderr.strip()}",
    )
