"""Right: a change that exits 0 is on the disks of the cluster's majority (O8, B5), and a split that
has been reported goes on being reported while both halves run.
Trigger: the scene of one_blind_look_hands_commands_to_stray, but the command that runs while the
cluster's servers are paused is `found`, as a provisioning script repeats it. It has nothing to do.
In the control that command is `status`."""

import json
import shutil
import signal
import sys

from world import World, until, verdict

OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*OLD)
    w.healthy()
    w.power_off("s1")
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    (w.dir / "prod/new.toml").write_text(
        f'seeds = {json.dumps([w.address(name) for name in NEW])}\nkeys = "admin.keys"\n'
    )
    w.start("s1")
    until(
        lambda: w.admin("recover", "--yes", "--timeout", 15, config="other.toml").returncode == 0,
        20,
        "the stray is not recovered",
    )
    until(lambda: "split" in json.dumps(w.status().get("waits")), 10, "no split is reported")

    w.signal(signal.SIGSTOP, *NEW)
    w.admin("status" if sys.argv[1:] == ["control"] else "found", "--timeout", 2)
    w.signal(signal.SIGCONT, *NEW)
    until(lambda: w.status(config="new.toml").get("steerer"), 10, "the cluster is not back")

    code = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 3).returncode
    poll = w.status(config="new.toml")["settings"]["host_poll_ns"] // 10**6
    status = w.status()
    verdict(
        code == 0 and poll != 777,
        f"a change to 777 exits {code}, and the cluster's poll_ms is {poll}; status shows "
        f"{[member['name'] for member in status['members']]}, and "
        f"{'a' if 'split' in json.dumps(status.get('waits')) else 'no'} split",
    )
