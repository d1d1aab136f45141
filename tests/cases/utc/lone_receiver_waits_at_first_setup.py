"""Right: a reference whose chronyd follows a sound receiver of the whole time gives UTC (U1).
Trigger: the receiver is chronyd's only source, the server first starts after chronyd, and the
cluster has no UTC yet. In the control chronyd is then restarted, as docs/utc.md says."""

import sys

import pulses
import receivers
import references

receiver = receivers.Receiver("GPS1")
receivers.restart_chronyd(receiver.line)
pulses.wait_until(receiver.is_followed)
receivers.set_up_anew()
if "control" in sys.argv:
    pulses.wait_until(lambda: references.states() == ["unsynchronized"])
    pulses.stop()
    pulses.start()
good = receivers.is_good_within(15)
print(f"after its first setup, the reference is {references.states()}")
sys.exit(0 if good else 1)
