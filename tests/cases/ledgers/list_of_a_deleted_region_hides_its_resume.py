"""Right: `order` vouches for a gap of over 100 ms in a region's scope only if there was no resume
since the earlier event, because "a gap across a resume is no duration" (docs/ledgers.md).
Trigger: region r1, which is site a, falls behind the cluster in a cut. After the cut an operator
gives it to site b, so it resumes with a step forward. One event is stamped before that, and one
after, on a new host. The region is deleted, and that host's list is taken then. In the control the
region stays."""

import json
import subprocess
import sys
from time import sleep

from net import B, MS, Net, raw, until, verdict

control = sys.argv[1:] == ["control"]
PPM, SLEW_PPM, CUT_S = 100, 1000, 70  # at the default slew, the cut takes minutes
FLAGS = ["--region", "r1,a", "--slew-ppm", str(SLEW_PPM)]

with Net([2, 3], hosts=1, flags=FLAGS, ppm=PPM, burst=1, remote=False, drift=0) as net:

    def run(*words):
        done = subprocess.run([B + "spanclock", *words], capture_output=True, text=True)
        return done.stdout if done.returncode == 0 else None

    def event(name, host):
        words = ["now", "--scope", "r1", "--json", "--page", net.M / f"{host}.page"]
        said = until(lambda: run(*words), 5, "no read")
        return json.dumps({**json.loads(said), "id": name, "host": host}) + "\n"

    def list_of(host, *flags):
        sleep(1.5)
        words = ["doubtful", "--host", host, "--page", net.M / f"{host}.page", *flags]
        return until(lambda: run(*words), 10, "no list")

    net.up()
    net.cut(net.insite("a"))
    sleep(1)
    for node in ["a1", "a2"]:  # in a cut, a scope leans toward its wall clocks
        net.jump(node, wall=-300 * MS)
    sleep(CUT_S)
    began = raw()
    ledger = event("first", "ha1")
    lists = list_of("ha1", "--scope", "r1")

    net.heal()
    until(lambda: net.admin("settings", "set", "--region", "r1,b") == 0, 20, "no new site")
    until(lambda: net.width("hb1", "r1") < 0.6, 90, "the region does not resume")
    sleep(6)  # a host that has had a lease keeps a list for each scope, which ends with the scope
    net.argv["hb2"] = [
        *net.argv["hb1"][:3],
        *["--name", "hb2", "--page", net.M / "hb2.page", "--data-dir", net.D / "hb2"],
        *["--listen", f"10.1.0.{net.num['hb1']}:0", *net.argv["hb1"][-2:]],
    ]
    net.start("hb2")
    until(lambda: net.now("hb2", "r1"), 5, "the new host does not read")
    sleep(1.5)
    ledger += event("second", "hb2")
    real = raw() - began

    sleep(1)
    if not control:
        until(lambda: net.admin("settings", "set", "--no-region", "r1") == 0, 20, "no deletion")
    lists += list_of("hb2")
    (net.D / "ledger.jsonl").write_text(ledger)
    (net.D / "lists.jsonl").write_text(lists)
    words = ["order", net.D / "ledger.jsonl", "--doubtful", net.D / "lists.jsonl"]
    words += ["--pair", "first", "second"]
    print(lists.splitlines()[-1], run(*words), sep="\n")
    gap = json.loads(until(lambda: run(*words, "--json"), 1, "no proof"))["gap_ns"]
    most = real * (1 + 1.01 * (PPM + SLEW_PPM) / 1e6)  # that the region can gain without a step
    verdict(
        gap > most,
        f"`order` vouches for a gap of {gap / MS:.1f} ms. The two reads were at most"
        f" {real / MS:.1f} ms apart, which is {most / MS:.1f} ms at the fastest rate",
    )
