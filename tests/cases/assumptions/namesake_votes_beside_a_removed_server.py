"""Right: reads in a site's scope stay in order (B1, C1).
Trigger: against the assumption of one process for each name, a new server takes the name of b1,
an unmasked site's only server. That has been removed, but is only cut off, with one host, and
steers its site on. In the control the new server has a new name."""

import sys
from time import sleep

from net import Net, raw, until, verdict

NAME = "b2" if "control" in sys.argv else "b1"

with Net([2, 1, 2], hosts=[3, 2, 0], spares={"b2": "b"}, remote=False, burst=5) as n:
    for node in n.num:
        n.rate(node, 95 if node in ("b1", "hb1") else -95)
    n.up()
    until(lambda: n.now("hb1", "site"), 10, "site b has no time")
    n.cut(["b1", "hb1"])
    sleep(2)
    assert n.member("remove", "b1", 10) == 0, n.said
    n.reseed(["a1", "a2", "b2"])
    config = n.D / "b2.toml"
    config.write_text(config.read_text().replace('name="b2"', f'name="{NAME}"'))
    n.state("b2").parent.mkdir(parents=True, exist_ok=True)
    n.start("b2")
    added = n.cli("member", "add", NAME, "--no-files", "--site", "b", "--address", n.addr("b2"))
    if added.returncode or n.admin("settings", "set", "--unmasked-site", "b"):
        print("could not set the scene:", added.stderr, n.said)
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
