"""A host with no agent, beside two steps of the wall clocks that cancel."""

import subprocess
import time

import net

HOUR = 3600 * 10**9
SCOPES = "cluster", "site"


def too_wide(w: net.Net, host: str, scope: str) -> bool:
    page = w.M / f"{host}.page"
    words = [net.B + "spanclock", "now", "--page", str(page), "--scope", scope]
    done = subprocess.run(words, capture_output=True, text=True)
    return done.returncode != 0 and (host == "ha3" or "wide" in done.stdout + done.stderr)


def judge_a_host_with_no_agent(servers_reboot: bool, switched_off: bool) -> None:
    """Every wall clock steps an hour ahead, the operator says that no host survived, and the clocks
    step back. If the host is `switched_off`, the operator vouches for that too."""
    with net.Net([3], hosts=3, remote=False, burst=0, direct=True) as w:
        w.up()
        w.finish()
        (w.off if switched_off else w.kill)("ha3")
        if servers_reboot:
            w.off(*w.core)
            w.start(*w.core)
        for node in w.servers + w.hosts:
            w.jump(node, wall=HOUR)
        net.until(lambda: "no-host-survived" in str(w.status().get("waits")), 20, "no call for it")
        net.until(
            lambda: all(too_wide(w, host, scope) for host in w.hosts for scope in SCOPES),
            5,
            "some host is not too wide",
        )
        word = ["recover", "--no-host-survived", "--yes", *["--silent-hosts-down"] * switched_off]
        if not net.until(lambda: w.admin(*word, t=20) == 0, 30):
            named = not switched_off and "--silent-hosts-down" in w.said
            net.verdict(not named, f"the word is refused: {' '.join(w.said.split())}")
        net.until(lambda: w.now("ha1"), 10, "no new era")
        for node in w.servers + w.hosts:
            w.jump(node, wall=-HOUR)
        time.sleep(1)
        first = net.until(lambda: w.now("ha1"), 5, "no read in the new era")
        second = w.now("ha3")
        gap = (first[0] - second[1]) / 1e9 if second else 0
        net.verdict(
            gap > 0,
            f"the host that was too wide read {gap:.0f} s out of order" if second else "it refuses",
        )
