"""Right: a new era begins above all earlier reads (C4), also under `cluster up` (O14).
Trigger: a program reads on for 20 s after `cluster up` has ended. Then the machine reboots, and its
wall clock is 20 s behind. In the control the wall clock is right."""
import sys

from slow_reboot import play

play(0 if "control" in sys.argv else 20, reads_on_s=20)
