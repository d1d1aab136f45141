"""Right: a reference whose chronyd follows a sound receiver of the whole time gives UTC (U1).
Trigger: chronyd also lists an NTP server that never answers, and the server starts after it for
the first time since the boot. The control lists none."""

import sys

import pulses
from whole_time import follow_receiver, start_server_afresh

pulses.follow("")
follow_receiver("" if "control" in sys.argv else "server 127.0.1.99 minpoll 0 maxpoll 0\n")
start_server_afresh("a receiver", forget=True)
