"""Right: three hosts that kept the time give it back, or `status` says what they know (C40, C44,
C39), and `recover --no-host-survived` is refused while they ask and can read (O12).
Trigger: all servers are restored from a backup that lacks one change of settings. The operator
makes it again, and only then reconnects the hosts. In the control the backup has the change."""

import sys
from time import sleep

from net import Net, until, verdict

with Net([3], hosts=4, remote=False, burst=1) as w:

    def change() -> None:
        until(lambda: w.admin("settings", "set", "--poll-ms", 150) == 0, 15, "no change")

    w.up()
    backup = {n: w.state(n).read_bytes() for n in w.core}
    change()
    sleep(1)
    if "control" in sys.argv:
        backup = {n: w.state(n).read_bytes() for n in w.core}
    w.off(*w.core)
    w.cut(w.hosts)
    for n in w.core:
        w.disk(n, backup[n])
    (w.D / "c/admin.toml.seen").unlink()  # the operator works from another machine
    w.start(*w.core)
    until(lambda: w.status().get("steerer"), 15, "no steerer")
    change()
    w.heal()
    if until(w.whole, 12):
        verdict(False, "the hosts have given the time back")
    until(lambda: all(map(w.now, w.hosts)), 1, "the hosts can't read")
    print("status:", *(wait["why"] for wait in w.status()["waits"]))
    code = w.admin("recover", "--yes", "--no-host-survived", "--trust-wall-clocks", t=8)
    verdict(code == 0, f"four hosts ask and can read, and --no-host-survived exits {code}")
