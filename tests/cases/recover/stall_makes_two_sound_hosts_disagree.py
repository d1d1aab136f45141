"""Right: `recover --trust-hosts` is refused only if no host can read, or the only two disagree
(O12), and a message names only causes that there is evidence for (C103).
Trigger: with `refuse_ms = 10`, all servers reboot beside two sound hosts. While the command
listens, the servers stall for 0.15 s now and then, which is too short to count as a pause. With the
argument `plain` there is no stall but the machine's own. The control has the same stalls, and the
default refusal limit. Each run sets the scene five times."""

import random
import signal
import subprocess
import sys
import time

from world import World, disorder, until, verdict

SERVERS, TRIES = ["s1", "s2", "s3"], 5
control, plain = "control" in sys.argv, "plain" in sys.argv
refused, out_of_order = 0, 0
for _ in range(TRIES):
    with World() as w:
        w.software_clocks()
        w.init(dict.fromkeys(SERVERS, "a"), "--refuse-ms", 250 if control else 10)
        w.start(*SERVERS)
        w.host("h1", "a")
        w.host("h2", "a")
        w.healthy()
        time.sleep(1)
        w.power_off(*SERVERS)
        w.start(*SERVERS)
        until(lambda: w.status().get("steerer"), 10, "no steerer")
        words = ("recover", "--trust-hosts", "--yes", "--config", w.dir / "prod/admin.toml")
        command = subprocess.Popen(
            [w.bin / "spanclock", *words],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        for _ in range(0 if plain else 40):
            if command.poll() is not None:
                break
            w.signal(signal.SIGSTOP, *SERVERS)
            time.sleep(0.15)
            w.signal(signal.SIGCONT, *SERVERS)
            time.sleep(random.uniform(0.1, 0.3))
        said = command.communicate()[0].strip().splitlines()[-1]
        print("recover exits", command.returncode, said[:150])
        refused += "disagree" in said
        out_of_order += disorder(w.reads)[0]
verdict(
    refused or out_of_order,
    f"{refused} of {TRIES} commands said that the hosts disagree; {out_of_order} of the hosts'"
    " reads were out of order",
)
