"""Right: where `status` says that `recover --site NAME --down-for` narrows a scope at once, a true
word does so (C76, C105). Otherwise `status` names no such command, since each asks for a word that
can put stamps out of order.
Trigger: site a loses all its machines for 20 s, and resumes from the cluster's time, 60 ms of round
trip away. In the control only its servers' processes stop, and three hosts keep the time."""

import sys
import time
from time import sleep

from net import Net, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
SERVERS, HOSTS = ["a1", "a2", "a3"], ["ha1", "ha2", "ha3"]
FLAGS = ["--expected-half-width", "cluster,20"]


def advice() -> list[str]:
    return [text for text in net.status().get("warnings", []) if "--site a --down-for" in text]


with Net([3, 4], hosts=[3, 0], flags=FLAGS, rtt_ms=60, burst=2, remote=False, drift=0.3) as net:
    net.up()
    if control:
        net.kill(*SERVERS)
    else:
        net.off(*SERVERS, *HOSTS)
    stopped = time.monotonic()
    sleep(40 if control else 20)
    net.start(*SERVERS, *HOSTS)
    until(lambda: net.now("ha1", "site"), 40, "the site has no time")
    named = until(advice, 5)
    if not named:
        verdict(False, "`status` names no command")
    print(*named)
    before, asked = net.width("ha1", "site"), time.monotonic()
    down_for = f"{int(asked - stopped)}s"
    done = net.cli("recover", "--site", "a", "--down-for", down_for, "--yes", t=15)
    print(done.stdout)
    sleep(2)
    after = net.width("ha1", "site")
    gain = before - after - 0.15 * (time.monotonic() - asked)  # beyond the slew
    require_soundness()
    verdict(
        gain < 1 or net.finish()["order"],
        f"`status` named the command. With a true {down_for} it exited {done.returncode}, and the"
        f" site went from {before} to {after} ms, which is {gain:.1f} ms beyond the slew",
    )
