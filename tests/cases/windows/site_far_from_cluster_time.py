"""Right: with the hosts' lists, `order` proves no false order of a site's stamps, however far that
site's time is from the cluster's, and still proves a true one.
Trigger: the site loses power while it is cut off, and comes back with wall clocks that are 3 s
fast. In a second cut the other wall clocks are slow, and cluster time falls 1.4 s behind the
site's. Then all of a host's clocks jump. slew_ppm is 10000, to shorten that cut. In the control,
the wall clocks are right, and there is no second cut."""

import json
import subprocess
import sys
from time import sleep

from net import MS, B, Net, until, verdict

BEFORE, UNPROVED = 0, 3
FAST = 0 if sys.argv[1:] == ["control"] else 3000 * MS


def cli(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([B + "spanclock", *map(str, words)], capture_output=True, text=True)


def stamp(name: str, host: str) -> None:
    read = cli("now", "--json", "--scope", "site", "--page", net.M / f"{host}.page")
    until(lambda: read.returncode == 0, 0.1, "a read was refused")
    with open(net.D / "ledger", "a") as ledger:
        print(json.dumps({**json.loads(read.stdout), "id": name, "host": host}), file=ledger)


def order(first: str, second: str) -> int:
    files = net.D / "ledger", "--doubtful", net.D / "lists"
    return cli("order", *files, "--pair", first, second).returncode


def await_spans() -> None:
    until(lambda: max(net.widths()["a"], net.widths("site")["a"]) < 20, 30, "no spans")


def lead_of_the_site() -> int:
    site, cluster = net.now("ha1", "site"), net.now("hb1")
    return site[0] - cluster[1] if site and cluster else 0


with Net([3, 4], hosts=[2, 1], burst=1, remote=False, flags=["--slew-ppm", "10000"]) as net:
    hosts = ["ha1", "ha2"]
    site = ["a1", "a2", "a3", *hosts]
    net.up()
    net.cut([*site, "admin"])
    net.off(*site)
    for node in site:
        net.jump(node, wall=FAST)
    net.start(*site)
    sleep(3)
    net.heal()
    await_spans()
    if FAST:
        net.cut([*site, "admin"])
        for node in net.insite("b"):
            net.jump(node, wall=-FAST)
        until(lambda: lead_of_the_site() > 1400 * MS, 200, "the site stays near cluster time")
        net.heal()
        await_spans()
    sleep(1)
    stamp("early", "ha1")
    sleep(0.1)
    net.cut(["ha2"])
    sleep(0.1)
    net.jump("ha2", 300 * MS, 300 * MS, 300 * MS)
    stamp("wrong", "ha2")
    stamp("late", "ha1")
    net.heal()
    until(lambda: net.doubts("ha2"), 10, "the jump went unnoticed")
    sleep(4)  # so that the cluster's time passes those stamps
    lists = [cli("doubtful", "--host", h, "--page", net.M / f"{h}.page").stdout for h in hosts]
    (net.D / "lists").write_text("".join(lists))
    answers = order("early", "late"), order("late", "wrong")
verdict(
    answers not in ((BEFORE, UNPROVED), (UNPROVED, UNPROVED)),
    f"a true order and a false one give exit codes {answers}",
    late=answers[0] == UNPROVED,  # the list did not yet reach past the stamps
)
