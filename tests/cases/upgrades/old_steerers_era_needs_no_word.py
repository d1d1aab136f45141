"""Right: after a power cut with every disk kept and right wall clocks, each site reads again
with no operator (C13, C58).
Trigger: only site a has been upgraded, and a server of 0.7.0 begins the era. That doesn't say
when the last era saw the site. In the control all sites have been upgraded."""

import sys

from upgraded_outage import play

upgraded = "abc" if "control" in sys.argv else "a"
play(new_before=upgraded, new_after=upgraded)
