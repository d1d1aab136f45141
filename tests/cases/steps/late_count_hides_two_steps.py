"""Right: an agent or a server drops its time if the kernel counts one more step, up to 0.4 s after
the daemon has looked at the sum. That step was then hidden in the sum, and may hide a freeze.
Trigger: on a real kernel, the wall clock steps back by 1 ms, and is set by zero 100 ms later. A
daemon sees just what it would of +500 ms and -501 ms with a late count, which takes a CPU that is
going offline and so can't be timed. The control makes only the step."""

import sys

from emulated import kernels, play

LATE = "" if "control" in sys.argv else "w100 0"
# Two servers stay stopped, so a daemon that drops its time stays without.
SCRIPT = f"""
cluster
for other in $servers; do [ $other = $s1 ] || kill -STOP $other; done
guest step -1000000 {LATE}; sleep 0.35
say after "$(guest read) $(grep -c 'may hide a freeze' s1.log)"
"""
dropped = [(bool(error), bool(drops))
           for error, _, drops in (play(SCRIPT, kernel)["after"] for kernel in kernels())]
print(f"on each kernel, whether the host and the server dropped their time: {dropped}")
sys.exit(0 if set(dropped) == {(bool(LATE), bool(LATE))} else 1)
