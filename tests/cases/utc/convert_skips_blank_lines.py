"""Right: each line that `utc convert` prints belongs to the same line of its input (U12).
Trigger: one line is blank, as where a column had a NULL. In the control it has a stamp."""

import sys
import time

import references
from sandbox import sh

references.bring_up("iburst minpoll 0 maxpoll 0")
time.sleep(3)
stamp = time.time_ns()
time.sleep(3)
middle = stamp if sys.argv[1:] == ["control"] else ""
with open("stamps", "w") as file:
    file.write(f"{stamp}\n{middle}\n{stamp}\n")
converted = sh("spanclock utc convert --log c/servers < stamps")
lines = converted.stdout.splitlines()
print(f"three lines gave {lines}")
sys.exit(0 if converted.returncode == 0 and len(lines) == 3 and lines[0] == lines[2] else 1)
