"""Right: `recover` names the silent servers, and lists all that must be true (O11). So a word that
is true never gives two timescales, nor sends changes to a stray (B1, O8).
Trigger: the cluster's servers are silent for a while, and a long removed server, still a seed, runs
on its old disk. The operator runs `recover`, and would say no if it named a server that is not
down for good, or spoke of strays. In the control the removed server is off."""

import json
import signal
import sys

from world import World, until, verdict

OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    w.start(*OLD)
    w.healthy()
    w.power_off("s1")
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    seeds = json.dumps([w.address(name) for name in NEW])
    (w.dir / "prod/new.toml").write_text(f'seeds = {seeds}\nkeys = "admin.keys"\n')
    if sys.argv[1:] != ["control"]:
        w.start("s1")
    w.signal(signal.SIGSTOP, *NEW)
    asked = w.admin("recover", "--timeout", 3).stderr
    print(asked)
    agreed = "DOWN" in asked and not any(word in asked for word in ["stray", *NEW])
    if agreed and w.admin("recover", "--yes", "--timeout", 15).returncode:
        sys.exit(2)
    w.signal(signal.SIGCONT, *NEW)
    until(lambda: w.status(config="new.toml").get("steerer"), 10, "the cluster is not back")
    code = w.admin("settings", "set", "--poll-ms", 777, "--timeout", 3).returncode
    poll = w.status(config="new.toml")["settings"]["host_poll_ns"] // 10**6
    verdict(
        code == 0 and poll != 777,
        f"the operator said {'yes' if agreed else 'no'}; with the cluster back, a change to 777 "
        f"exits {code}, and the cluster's poll_ms is {poll}",
    )
