"""Right: at its server's first start a reference is `unsynchronized` for up to three of chronyd's
polls, and a `refclock` of stratum 0 needs nothing more if chronyd lists no NTP source (U15, U16).
Trigger: chronyd has two sound receivers of the whole time, polled each second, and no NTP source.
It follows the first. The spare has fallen silent before the server starts. In the control the spare
goes on working."""

import sys
import time

import pulses
import receivers
import references

receivers.stop_server()
main = receivers.Receiver("GPS1", "prefer delay 0.001")
spare = receivers.Receiver("GPS2", "delay 0.001")
receivers.restart_chronyd(main.line + spare.line)
pulses.wait_until(main.is_followed)
if sys.argv[1:] != ["control"]:
    spare.works.clear()
time.sleep(2)

receivers.start_server()
began = time.monotonic()
while references.states() != ["good"] and time.monotonic() < began + 30:
    time.sleep(0.2)
if not main.is_followed():
    print("could not set the scene:", pulses.LOG.read_text())
    sys.exit(2)
states = references.states()
print(f"{time.monotonic() - began:.1f} polls after the server's start, the reference is {states}")
sys.exit(0 if states == ["good"] else 1)
