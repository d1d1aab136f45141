"""Right: disks may stall for 45 s at no cost in width (C35).
Trigger: site c has hosts and no server, and true floors to the two others. The disks stall for 22 s
while an unrelated setting is being saved. In the control they stall just after it was saved."""

from net import Net
from stalled_change import play

FLOORS = [f"--floor={pair},7.5" for pair in ("a,b", "a,c", "b,c")]
with Net([2, 2, 0], hosts=1, rtt_ms=16, burst=1, remote=False, drift=0, flags=FLOORS) as w:
    play(w, "c")
