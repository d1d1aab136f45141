"""Right: "If the copies changed the roster, the originals wait for `spanclock recover`", if they
are started "where the hosts can reach them" (runbook), and hosts get the time again (C37). Trigger:
the copies ran at other addresses, and changed a setting. A script stops them and starts the
originals, which the hosts' seeds name all along. In the control the copies keep the addresses."""
import json
import re
import signal
from time import sleep

from copies import move_to_copies
from net import Net, sys, until, verdict

with Net([3], hosts=3, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.kill(*w.servers)
    port = "7340" if "control" in sys.argv else "7350"
    seeds = json.dumps([f"{w.addr(name)[:-4]}{at}" for name in w.servers for at in {"7340", port}])
    for path in w.D / "c/admin.toml", w.D / "c/hosts/a/agent.toml":
        path.write_text(re.sub(r"seeds = \[[^]]*\]", f"seeds = {seeds}", path.read_text()))
    w.sig(signal.SIGHUP, *w.hosts)
    originals = move_to_copies(w, int(port))
    w.start(*w.servers)
    until(w.whole, 15, "the copies don't serve")
    until(lambda: w.admin("settings", "set", "--place", "a,1,1") == 0, 15, "no change")
    sleep(3)
    w.kill(*w.servers)
    w.argv = originals
    w.start(*w.servers)
    sleep(5)
    waited = "know of a later roster" in w.cli("status").stdout
    code = w.admin("recover", "--yes", t=10)
    synced = bool(until(lambda: all("synced" in w.why(host) for host in w.hosts), 10))
    verdict(
        not synced,
        f"the originals waited: {waited}; `recover` exited {code}; the hosts sync: {synced};"
        f" half-widths {w.widths()}",
    )
