"""Right: after a power cut with every disk kept and right wall clocks, each site reads again
with no operator (C13, C58).
Trigger: the disks were written by 0.7.0, which doesn't say whether a floor is whole, and the
machines boot into the new release. In the control they run that from the start."""

import sys

from upgraded_outage import play

play(new_before="abc" if "control" in sys.argv else "", new_after="abc")
