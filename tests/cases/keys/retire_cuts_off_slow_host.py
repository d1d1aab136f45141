"""Right: `key rotate retire` refuses while a host lags (S9), and waits while the list of hosts is
incomplete (docs/monitoring.md).
Trigger: one host has `poll_ms = 10000` in its own agent.toml, and has missed the step `use`. The
servers take that step by a reboot, one at a time and gated on `status --check`. In the control
that host has the cluster's poll."""

import json
import shutil
import signal
import sys
import time

from world import World, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "slow"]
with World() as w:

    def rotate(step, seconds=15):
        return w.cli("key", "rotate", step, "--dir", w.dir / "prod", "--timeout", seconds)

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    own = w.dir / "slow-files"  # the other nodes read theirs from prod/
    shutil.copytree(w.dir / "prod/hosts/east", own, ignore=shutil.ignore_patterns("*.new"))
    if sys.argv[1:] != ["control"]:
        (own / "agent.toml").write_text("poll_ms = 10000\n" + (own / "agent.toml").read_text())
    w.start(*S)
    for h in H:
        w.host(h, "east")
        w.kill(h)
        w.argv[h] += ["--name", h]
    w.argv["slow"][2] = own / "agent.toml"
    w.start(*H)
    w.healthy()
    if rotate("add").returncode:
        sys.exit(2)
    shutil.copy(w.dir / "prod/hosts/east/host.keys", own)
    w.signal(signal.SIGHUP, *S, *H)
    until(lambda: "slow" in w.admin("hosts", "--all").stdout, 15, "the host is not listed")
    until(lambda: rotate("use").returncode == 0, 20, "no step `use`")
    w.signal(signal.SIGHUP, "h1", "h2")  # the copy to the slow host has failed
    if rotate("retire", 1).returncode != 1:
        sys.exit(2)

    def has_just_asked() -> bool:
        hosts = json.loads(w.admin("hosts", "--all", "--json").stdout)["hosts"]
        return any(h["name"] == "slow" and h["heard_ago_ns"] < 10**9 for h in hosts)

    until(has_just_asked, 25, "the host doesn't ask")  # so its next poll comes after the reboots
    for s in S:
        w.power_off(s)
        w.start(s)
        w.healthy()
    retire = rotate("retire", 2)
    if retire.returncode:
        verdict(False, f"retire refused: {retire.stderr.splitlines()[0]}")
    w.signal(signal.SIGHUP, *S, "h1", "h2")
    time.sleep(16)
    earliest, latest = w.now("slow")
    verdict(
        True,
        f"retire exited 0 while a host lagged; 16 s later that host's half-width is"
        f" {(latest - earliest) / 2e6:.1f} ms, but `status --check` exits"
        f" {w.admin('status', '--check').returncode}, and `hosts` says:"
        f" {w.admin('hosts').stdout.strip()}",
    )
