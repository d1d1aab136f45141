"""Right: a dead server can be removed (runbook, "Remove or replace a server"; O8, O15), and a
refusal names a remedy that works.
Trigger: a cluster that 0.2.0 laid out, still at feature level 1, loses one of its three sites for
good under 0.6.0, and the other servers are then upgraded. `member remove` needs a higher level, so
the rise must not wait for the dead members. The control loses the site after the rise."""
import os
import sys
from pathlib import Path

from net import ROOT, Net, sleep, until, verdict

control = sys.argv[1:] == ["control"]
SAMPLES = Path(ROOT, "tests/formats/0.2.0/nine")
with Net([3, 3, 3], hosts=[2, 1, 0], burst=4, remote=False, direct=True) as s:
    for sample, files in {
        "state": "servers/*/data/state",
        "server.keys": "servers/*/server.keys",
        "admin.keys": "admin.keys",
        "a.keys": "hosts/a/host.keys",
        "b.keys": "hosts/b/host.keys",
    }.items():
        for file in (s.D / "c").glob(files):
            file.write_bytes((SAMPLES / sample).read_bytes())

    def do(*words):
        r = s.cli(*words, t=5)
        print(*words, "exits", r.returncode, r.stderr.strip()[:170])
        return r.returncode

    def level():
        return s.status().get("settings", {}).get("feature_level")

    upgraded = {n: s.argv[n] for n in s.core}
    old = os.environ["LAST_RELEASE"] + "/build/bin/spanclock-server"
    for n, argv in upgraded.items():
        s.argv[n] = [old if str(word).endswith("/spanclock-server") else word for word in argv]
    s.up(0.5)
    until(lambda: level() == 1, 1, "not at level 1")
    lost = [] if control else ["c1", "c2", "c3"]
    s.off(*lost)
    for n in [n for n in upgraded if n not in lost]:
        s.kill(n)
        s.argv[n] = upgraded[n]
        s.start(n)
        sleep(1)
    until(lambda: level() == 5, 20)
    if control:
        s.off("c1", "c2", "c3")
        sleep(2)
    for n in ("c1", "c2", "c3"):
        do("member", "remove", n)
    st = s.status()
    left = [m["name"] for m in st["members"] if m["site"] == "c"]
    verdict(
        left,
        (
            f"dead members that can't be removed: {left}; feature level"
            f" {st['settings']['feature_level']}; status --check exits"
            f" {s.cli('status', '--check').returncode}"
        ),
    )
