"""Right: UTC is contained though the clock was stepped behind chronyd, and at a server's first
start pulses alone can't put it whole seconds off (U1, U7, U16). A refusal is right too.
Trigger: the one reference prefers a sound receiver of the whole time, and has a sound pulse per
second to fall back on. The receiver falls silent, the wall clock is stepped back by a second, and
the server starts for the first time while chronyd still has the receiver selected. In the control
the server starts only after chronyd has gone over to the pulses."""

import sys
import time

import pulses
import receivers

receivers.stop_server()
receiver = receivers.Receiver("GNSS", "prefer delay 0.001")
# Few samples only make chronyd give the receiver up sooner.
receivers.restart_chronyd(
    f"{receiver.line}refclock SOCK /run/t/pulses.sock poll 0 filter 1 delay 0.001 maxsamples 8\n"
)
pulses.pulsing.set()
pulses.wait_until(receiver.is_followed)
time.sleep(8)

receiver.works.clear()
time.sleep(1.5)
pulses.step_back()
if sys.argv[1:] == ["control"]:
    pulses.wait_until(pulses.follows_pulses)
elif not receiver.is_followed():
    print("could not set the scene:", pulses.LOG.read_text())
    sys.exit(2)
receivers.start_server()
pulses.wait_until(pulses.follows_pulses)
pulses.judge(15)
