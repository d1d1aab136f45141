"""Right: a sound receiver of the whole time is as narrow after a dropout as before it, as in 0.5.0.
Trigger: the one reference follows a serial receiver with `delay 0.1`, and has no `pulse_rate`. It
loses its fix three times for 11 s. In the control it keeps it."""

import sys
import time

import pulses
import receivers
import references
from verdicts import verdict

receiver = receivers.Receiver("GPSA", "delay 0.1")
receivers.restart_chronyd(receiver.line)
pulses.wait_until(receiver.is_followed, 60)
time.sleep(8)
widths = []
for dropouts in range(4):
    if dropouts and "control" not in sys.argv:
        receiver.works.clear()
    time.sleep(11 * bool(dropouts))
    receiver.works.set()
    time.sleep(8)
    widths.append(references.miss(pulses.clock) is not None and references.miss.half_width)
said = f"the half-widths were {widths} ms"
verdict(not all(widths), said, late=widths[-1] >= 1.5 * widths[0])
