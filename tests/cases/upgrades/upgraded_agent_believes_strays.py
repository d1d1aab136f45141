"""Right: reads are in order in each scope (B1, C1). Below feature level 4, a host that has heard
of a change takes no time from servers that lack it (C36, N27): "if the originals resume before
any host reaches them, the hosts reject them" (docs/runbook.md).
Trigger: a cluster of 0.4.0 has one server upgraded to 0.6.0, and its agents to this release. The
servers move to copies on new machines, which run this release and take over their addresses, and a
setting is changed. Then the operator goes back to the originals, which the hosts reach 2 s later,
but for one that stays cut off. All oscillators are within their bound. In the control the agents
are of 0.6.0."""

import sys

from old_strays import play

play(upgrade_agents="control" not in sys.argv)
