"""Right: a reference whose chronyd follows a sound `refclock` gives UTC, also if its server starts
after chronyd for the first time since the boot (U1).
Trigger: the server starts so beside pulses that an NTP server numbers, and then beside a receiver
that is chronyd's only source. In the control it keeps its measurements."""

import sys

import pulses
from whole_time import follow_receiver, start_server_afresh

forget = "control" not in sys.argv
pulses.pulsing.set()
pulses.follow("server 127.0.1.1 minpoll 0 maxpoll 0")
start_server_afresh("pulses", forget)
follow_receiver()
start_server_afresh("a receiver alone", forget)
