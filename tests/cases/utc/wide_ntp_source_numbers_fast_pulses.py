"""Right: UTC is contained, or refused, though the clock was stepped behind chronyd (U1, U7).
Trigger: the one reference follows sound pulses with `rate 10`. The error of its NTP server grows to
0.15 s, the wall clock is stepped back by 0.1 s, and the server starts for the first time since the
boot. In the control the error stays at 5 ms."""

import sys

import pulses
import receivers

receivers.stop_server()
receivers.step_by_a_fast_pulse(0.005 if "control" in sys.argv else 0.15)
receivers.start_server()
pulses.judge(12)
