"""Right: commands refuse to change servers that "came back on old disks without a member that this
machine has seen", and admin.toml.latest "has the last saved change of members" (docs/commands.md,
O43, O59). So a change that exits 0 is not lost (B5, O8).
Trigger: a script adds a4 with `member add --json`. Everything loses power, a1 to a3 come back on
last night's backup, and a4 boots later. Meanwhile the same machine changes a setting. In the
control `member add` has no `--json`, and all else is the same."""

import json
import sys
from time import sleep

from net import Net, until, verdict

control = sys.argv[1:] == ["control"]
OLD = ["a1", "a2", "a3"]
with Net([3], hosts=0, spares={"a4": "a"}, remote=False, direct=True, drift=0.5) as net:
    net.start(*OLD)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")
    until(lambda: net.admin("settings", "set", "--poll-ms", "150") == 0, 20, "no change is taken")
    sleep(1)
    backup = {name: net.state(name).read_bytes() for name in OLD}
    (net.D / "c/servers/a4/data").mkdir(parents=True)
    net.start("a4")
    words = ["member", "add", "a4", "--no-files", "--site", "a", "--address", net.addr("a4")]
    added = net.cli(*words, *([] if control else ["--json"]), t=15)
    until(lambda: added.returncode == 0, 0.1, f"a4 is not added: {added.stderr}")
    noted = net.addr("a4") in (net.D / "c/admin.toml.latest").read_text()
    sleep(1)

    net.off(*OLD, "a4")
    for name in OLD:
        net.disk(name, backup[name])
    net.start(*OLD)
    until(lambda: net.status().get("steerer"), 30, "no steerer on the backups")
    changed = net.cli("settings", "set", "--poll-ms", "77", t=6)
    print("settings set:", changed.returncode, changed.stderr.strip()[:300])

    net.start("a4")
    until(lambda: len(net.status().get("members", [])) == 4, 30, "a4's history has not won")
    sleep(2)
    shown = net.cli("settings", "show", "--json", t=20)
    until(lambda: shown.returncode == 0, 0.1, f"no settings: {shown.stderr}")
    poll = json.loads(shown.stdout)["host_poll_ns"] // 10**6
    verdict(
        changed.returncode == 0 and poll != 77,
        f"admin.toml.latest {'has' if noted else 'lacks'} a4; `settings set --poll-ms 77` exited"
        f" {changed.returncode}, and once a4 is back poll_ms is {poll}",
    )
