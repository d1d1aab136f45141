"""Right: a dead server can be removed (runbook, "Remove or replace a server"; O8, O15), and a
refusal names a remedy that works.
Trigger: a cluster that 0.2.0 laid out, still at feature level 1, loses one of its three sites for
good. `member remove` says to raise the level first, and raising the level says to remove the member
first. The control raises the level before the loss."""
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

    s.up(0.5)
    until(lambda: s.status()["settings"]["feature_level"] == 1, 1, "not at level 1")
    if control and do("settings", "set", "--feature-level", 2):
        sys.exit(2)
    s.off("c1", "c2", "c3")
    sleep(2)
    for _ in range(1 if control else 2):
        for n in ("c1", "c2", "c3"):
            do("member", "remove", n)
        do("settings", "set", "--feature-level", 2)
        do("recover", "--yes")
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
