"""Right: a new era begins above all earlier reads, and no single clock makes it begin early (C4).
`cluster up` carries on after a reboot (O14), and its user vouches for nothing.
Trigger: after the reboot, the wall clock is 8 s behind its last reading. The disks are the newest.
In the control the wall clock is right. With the argument `far` it is a minute behind, which works.
Emptying the runtime folder stands in for the reboot."""
import sys

from slow_reboot import play

play({"control": 0, "far": 60, "": 8}["".join(sys.argv[1:])])
