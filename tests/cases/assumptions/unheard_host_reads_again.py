"""Right: no host gives a span of the old era once the next has begun (B1, C4).
Trigger: one host's agent is stopped, and the servers reboot, so that none has heard it. Every wall
clock steps an hour ahead. The operator takes the host's refusal for a reboot, and falsely runs
`recover --no-host-survived`. The clocks step back. In the control that host is switched off."""

import sys

from cancelled_steps import judge_a_host_with_no_agent

judge_a_host_with_no_agent(servers_reboot=True, switched_off="control" in sys.argv)
