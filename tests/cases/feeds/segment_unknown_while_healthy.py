"""ClockBound's segments say "unknown" only after a step, a fast slew, refused reads or 5 s without
the agent (F4), and many programs exit on that status. Trigger: with no fault at all, a program
makes its first read, or its first for 5 s.
The control reads as often, through one reader that is never idle."""

import sys
import time

from sandbox import ROOT, agent, handle, init, ready, server, sh

SOURCE = f"{ROOT}/tests/cases/feeds/segment_unknown_while_healthy.c"
modes = ["busy"] if sys.argv[1:] == ["control"] else ["fresh", "idle"]
init()
for name in "s1", "s2", "s3":
    server(name)
config = open("c/hosts/east/agent.toml").read()
open("c/hosts/east/agent.toml", "w").write('clockbound_dir = "/run/clockbound"\n' + config)
agent()
if sh(f"cc -O2 {SOURCE} -o reader").returncode != 0 or not ready(handle()):
    print("could not set the scene")
    sys.exit(2)
time.sleep(2)
counts = {
    mode: [int(n) for n in sh(f"timeout 50 ./reader /run/clockbound/shm0 30 {mode}").stdout.split()]
    for mode in modes
}
words = {
    "fresh": "first reads",
    "idle": "reads after up to 6 s without one",
    "busy": "reads of a busy reader",
}
print(
    "with a healthy agent, the status was unknown in "
    + ", and in ".join(
        f"{unknown} of {reads} {words[mode]}" for mode, (reads, unknown) in counts.items()
    )
)
# a write of 20 ns would leave about one
sys.exit(1 if sum(unknown for _, unknown in counts.values()) >= 5 else 0)
