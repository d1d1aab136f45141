"""A site or region that has never had a frame, when the cluster begins an era."""

import sys
import time

from net import Net, until, verdict

NEW = ["c1", "c2", "c3"]


def await_era(net: Net, after: int) -> None:
    until(lambda: (net.status().get("era") or 0) > after and net.now("hb1"), 200, "no new era")


def judge(net: Net, host: str, scope: str, name: str) -> None:
    """Right if the scope reads with no operator."""

    def asks() -> bool:
        remedy = f"--{scope} {name} --not-before"
        waits = net.status().get("waits", [])
        return any(remedy in wait["remedy"] and not wait.get("left_ns") for wait in waits)

    reads = until(lambda: net.now(host, name if scope == "region" else scope), 45)
    asked = not reads and until(asks, 20)
    print(net.status().get("waits"))
    disordered = net.finish()["order"]
    verdict(
        not reads or disordered,
        f"the new {scope} {'reads' if reads else 'refuses'}, `status`"
        f" {'asks' if asked else 'does not ask'} for a time,"
        f" and {disordered} reads were out of order",
    )


def add_site_around_power_cut(earlier: bool) -> None:
    """Adds site c before the power cut or after it, and starts its servers after both."""
    with Net(
        [3, 2, 0],
        hosts=[1, 1, 1],
        spares=dict.fromkeys(NEW, "c"),
        ppm=1000,
        refuse_ms=40,
        burst=2,
        remote=False,
        drift=0.1,
    ) as net:

        def add_site() -> None:
            if sys.argv[1:] == ["control"]:
                net.start(*NEW)
            for server in NEW:
                until(lambda: net.member("add", server, t=15) == 0, 30, f"{server} was not added")

        net.up()
        era = until(lambda: net.status().get("era"), 10, "no era")
        if earlier:
            add_site()
            time.sleep(2)
        net.off(*net.servers, *net.hosts)
        net.start(*net.core, *net.hosts)
        epoch = None
        if not earlier:
            until(lambda: net.status().get("steerer"), 30, "no steerer")
            epoch = until(lambda: net.status().get("epoch"), 10, "no epoch")
            add_site()
        net.start(*NEW)
        await_era(net, era)
        # An era has the number of the epoch that began it.
        until(lambda: earlier or net.status().get("era") == epoch, 5, "the steerer has changed")
        judge(net, "hc1", "site", "c")
