"""Right: no host gives a span of the old era once the next has begun (B1, C4). So servers that have
heard a host which may still read refuse `--no-host-survived`, and name it.

Trigger: one host's agent is stopped. A bad NTP source steps every wall clock an hour ahead, which
ends the era. `spanclock now` fails on every host, in each scope, and as too wide where an agent
runs. So the operator runs `recover --no-host-survived`. NTP then steps the wall clocks back by
exactly as much. In the control that host is switched off, and the operator says so.
"""

import sys

from cancelled_steps import judge_a_host_with_no_agent

judge_a_host_with_no_agent(servers_reboot=False, switched_off="control" in sys.argv)
