"""Right: disks may stall for 45 s at no cost in width (C35), and in a declared unmasked site one
server is enough (C22).
Trigger: three sites of one server each, all declared unmasked by `init`. The disks stall for 22 s
while an unrelated setting is being saved. In the control they stall just after it was saved.
"""

from net import Net
from stalled_change import play

with Net([1, 1, 1], hosts=1, rtt_ms=10, burst=1, remote=False, drift=0) as w:
    play(w, "a")
