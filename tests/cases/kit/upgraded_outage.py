"""A power cut of a whole cluster during its upgrade from 0.7.0, with every disk kept."""

import os
import time

from net import Net, until, verdict


def play(new_before: str, new_after: str) -> None:
    """The sites with these letters run the new server before the power cut, and after it."""
    old = os.environ["RELEASE_0_7_0"] + "/build/bin/spanclock-server"
    with Net(
        [3, 3, 3], hosts=[1, 1, 1], ppm=1000, refuse_ms=40, burst=2, remote=False, drift=0.1
    ) as net:
        new = net.argv["a1"][0]

        def install(sites: str) -> None:
            for server in net.core:
                net.argv[server][0] = new if server[0] in sites else old

        install(new_before)
        net.up(settle=12)
        era = net.status()["era"]
        net.off(*net.core, *net.hosts)
        install(new_after)
        # Old servers start first, so that one of them begins the era.
        net.start(*[server for server in net.core if server[0] not in new_after], *net.hosts)
        time.sleep(5)
        net.start(*net.core)
        until(lambda: (net.status().get("era") or 0) > era and net.now("hb1"), 200, "no new era")
        began = time.monotonic()
        until(lambda: all(net.now(host, "site") for host in net.hosts), 90)
        refusing = [host[1] for host in net.hosts if not net.now(host, "site")]
        status = net.status()
        for wait in status["waits"]:
            print(wait["why"], wait["remedy"], sep="; ")
        verdict(
            refusing or net.finish()["order"],
            f"{time.monotonic() - began:.0f} s into the new era,"
            f" steered by {status.get('steerer')}, these sites refuse: {refusing}",
        )
