"""Right: after a true word to `recover`, reads in a site's scope stay in order (B1, B4, C1).
`recover` lists all that you vouch for (O11), and a removed server that is only cut off keeps its
vote until its scope has handed over (C81).
Trigger: b1, the server of an unmasked site, is cut off with one host, and steers its site on.
`member remove b1` is in flight when c1 and c2 are lost for good. `recover` asks only whether those
two are down, which they are. The operator then adds b2 to the site. In the control the removal has
ended before c1 and c2 are lost."""

import sys
import threading
from time import sleep

from net import Net, raw, until, verdict

control = sys.argv[1:] == ["control"]
with Net([2, 1, 2], hosts=[3, 2, 0], spares={"b2": "b"}, remote=False, burst=5) as n:
    for node in n.num:
        n.rate(node, 95 if node in ("b1", "hb1") else -95)
    n.up()
    if n.status()["steerer"] != "a1":
        n.cli("steer", "transfer", "a1", t=10)
    until(lambda: n.status().get("steerer") == "a1" and n.now("hb1", "site"), 10, "a1 won't steer")
    n.cut(["b1", "hb1"])
    n.link(["c1", "c2"], ["a1", "a2"], 0, 60_000)  # a far site, so that the removal takes a while
    sleep(2)
    (removal := threading.Thread(target=n.member, args=("remove", "b1", 6))).start()
    end = raw() + 10e9
    while "removing" not in (n.D / "a1.log").read_text() and raw() < end:
        sleep(0.002)
    if control:
        removal.join()
    n.off("c1", "c2")
    removal.join()
    sleep(2)
    done = n.cli("recover", "--yes", t=15)
    print(done.stderr + done.stdout)
    if done.returncode or "b1" in done.stderr:
        print("could not set the scene: `recover` failed, or asked about b1")
        sys.exit(2)
    n.reseed(["a1", "a2", "b2"])
    n.state("b2").parent.mkdir(parents=True, exist_ok=True)
    n.start("b2")
    if n.member("add", "b2", t=10) or n.admin("settings", "set", "--unmasked-site", "b"):
        print("could not set the scene:", n.said)
        sys.exit(2)
    began, apart = raw(), 0
    while raw() - began < 90e9 and apart < 1e6:
        sleep(0.5)
        first, second, third = n.now("hb1", "site"), n.now("hb2", "site"), n.now("hb1", "site")
        if first and second and third:
            apart = max(apart, first[0] - second[1], second[0] - third[1])
    scope = next((x for x in n.status()["scopes"] if x["name"] == "b"), {})
    counts = n.finish()
verdict(
    apart > 0 or counts["order"],
    f"{counts['order']} reads in site b's scope were out of order, by up to"
    f" {counts['max_order_ms']} ms; its steerer on the cluster's side: {scope.get('steerer')}",
)
