"""Right: `recover` removes only the servers that it named and asked about, or that `--down` lists
(O11, C43).
Trigger: two of four servers are lost. One survivor stalls for 2 s, just after it has answered
`recover --down s3,s4`.
The control leaves out the stall."""

import signal
import subprocess
import sys
import time

from world import BIN, World, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    w.software_clocks()
    w.init({name: "a" for name in ("s1", "s2", "s3", "s4")})
    w.start("s1", "s2", "s3", "s4")
    w.healthy()
    for name in ("h1", "h2", "h3"):
        w.host(name, "a")
    time.sleep(1)
    w.power_off("s3", "s4")
    time.sleep(6)
    w.procs["recover"] = command = subprocess.Popen(
        [
            BIN / "spanclock",
            "recover",
            "--yes",
            "--down",
            "s3,s4",
            "--config",
            w.dir / "prod/admin.toml",
        ],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    for line in command.stdout:
        print(line, end="")
        if "These are DOWN" in line and not control:
            time.sleep(0.8)  # its second look at the servers takes 0.9 s
            # of two survivors, the command asks the one with the lower id, s2
            w.signal(signal.SIGSTOP, "s1")
            time.sleep(2)
            w.signal(signal.SIGCONT, "s1")
    time.sleep(2)
    members = [m["name"] for m in w.status()["members"]]
    verdict(
        not {"s1", "s2"} <= set(members),
        f"recover exits {command.wait()}; the members are {members}, expected s1 and s2",
    )
