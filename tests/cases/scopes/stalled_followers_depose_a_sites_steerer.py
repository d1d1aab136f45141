"""Right: a steerer that runs, and that three quarters of its voters hear, stays in office (the
brief: no false takeovers). The cluster's steerer does.
Trigger: eight times, three followers of a site's twelve servers stall for 0.27 s, and lose the
packets of that time. The steerers never stall. The control stalls the followers for 0.1 s."""

import signal
import time

from fleet import CONTROL, Fleet, until
from verdicts import require_soundness, verdict

SITE = [f"a{n}" for n in range(1, 13)]


def rank(name):
    """Servers stand for office in the order of their names' hashes."""
    value = 0xCBF29CE484222325
    for letter in name.encode():
        value = (value ^ letter) * 0x100000001B3 % 2**64
    return value


with Fleet(dict.fromkeys(SITE, "a") | {f"b{n}": "b" for n in (1, 2, 3)}, wired=True) as f:
    for x in "ab":
        for y in "ab":
            f.link(x, y, 0.3, 0.05)
    f.up()
    f.host("h", "a")
    time.sleep(3)
    f.read("site")

    def steerers():
        said = [e for e in f.events("notice") if e["text"] == "steers its site"]
        return [e["server"] for e in said if e["server"] in SITE]

    elections, usurpers, others = len(f.events("elected")), 0, 0
    for _ in range(8):
        before = until(steerers, 10, "the site has no steerer")
        steering = before[-1], f.events("elected")[-1]["server"]
        stalled = sorted((name for name in SITE if name not in steering), key=rank)[:3]
        for name in stalled:
            f.procs[name].send_signal(signal.SIGSTOP)
            f.set(name, cut=1)
        time.sleep(0.1 if CONTROL else 0.27)
        for name in stalled:
            f.set(name, cut=0)
            f.procs[name].send_signal(signal.SIGCONT)
        time.sleep(10.5)  # until the steerer relies on them again
        new = set(steerers()[len(before) :]) - {before[-1]}
        usurpers += bool(new & set(stalled))
        others += bool(new - set(stalled))
    require_soundness()
    verdict(
        f.disorder() or usurpers > 1,
        f"in {usurpers} of 8 stalls, a stalled follower took the site from its sound steerer; other"
        f" servers took it {others} times, and the cluster had"
        f" {len(f.events('elected')) - elections} takeovers",
        late=usurpers,
    )
