"""Right: acknowledged changes stay (B5), and `recover` refuses if anything that the servers hear
contradicts it (O11).
Trigger: s1's service is stopped, and s1..s3 are replaced by s4..s6. s1's service is then started
again, with no reboot, and an administrator with the admin.toml from `init` does what `status` says.
The network is whole. The control reboots s1 first."""

import json
import re
import shutil
import sys
import time

from world import MS, World, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    old, new, hosts = ["s1", "s2", "s3"], ["s4", "s5", "s6"], ["h1", "h2", "h3"]
    w.software_clocks()
    w.init({name: "a" for name in old})
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/other.toml")
    w.start(*old)
    w.healthy()
    (w.power_off if control else w.kill)("s1")
    for name in new:
        w.join(name, "a")
    for name in old:
        assert w.admin("member", "remove", name).returncode == 0
    w.power_off("s2", "s3")
    path = w.dir / "prod/hosts/a/agent.toml"  # the runbook says to update the hosts' seeds
    path.write_text(
        re.sub(
            r"(?ms)^seeds = \[.*?\]",
            "seeds = " + json.dumps([w.address(name) for name in new]),
            path.read_text(),
        )
    )
    for name in hosts:
        w.host(name, "a")
    w.healthy()
    w.start("s1")
    time.sleep(15)  # the steerer has s1 among its seeds, and writes to it every few seconds
    print(
        "the other administrator sees:",
        [(x["why"], x["remedy"]) for x in w.status(config="other.toml")["waits"]],
    )
    done = w.admin("recover", "--yes", config="other.toml")
    print("\n".join((done.stderr + done.stdout).splitlines()[:8]))
    time.sleep(20)
    status = json.loads(w.admin("status", "--json", config="other.toml").stdout)
    members, widest = [m["name"] for m in status["members"]], max(
        (span[1] - span[0]) / 2 / MS for span in map(w.now, hosts)
    )
    verdict(
        members != new,
        (
            f"recover exits {done.returncode}; 20 s later the members are {members}, expected"
            f" {new}; {len(w.events('alarm'))} alarms; widest host {widest:.2f} ms"
        ),
    )
