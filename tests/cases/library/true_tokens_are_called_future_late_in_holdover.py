"""Right: FUTURE_TOKEN is for a token that is "further ahead of this host's span than any id can be"
(L76), and a chain of calls that passes tokens works while both hosts can read (L71, L72). No handle
lowers its limit.
Trigger: the servers stop, and two hosts read on to the end of their holdover, one with a fast
oscillator and one with a slow one, both in bound. The bound is 20 times the default, so 36 s stand
for 12 minutes. In the control both oscillators are fast."""

import ctypes
import sys
from time import sleep

from net import LIB, Net, raw, verdict

control = sys.argv[1:] == ["control"]
with Net([3], hosts=2, ppm=2000, remote=False) as n:
    n.rate("ha1", 1900)
    n.rate("ha2", 1900 if control else -1900)
    n.up()
    n.now("ha1"), n.now("ha2")
    front, store = n.handles["ha1", "cluster"], n.handles["ha2", "cluster"]
    n.kill(*n.core)
    began, calls, refused = raw(), 0, []
    made, bounds, zero = (ctypes.c_int64 * 2)(), (ctypes.c_int64 * 2)(), ctypes.c_int64(0)
    token, reply = ctypes.create_string_buffer(128), ctypes.create_string_buffer(128)
    while raw() - began < 60e9 and not LIB.spanclock_next_token(front, None, zero, made, token):
        errors = (
            LIB.spanclock_next_token(store, token, zero, made, reply),
            LIB.spanclock_convert(store, token, bounds),
        )
        if n.now("ha2"):
            calls += 1
            if 21 in errors:
                refused.append(((raw() - began) / 1e9, n.width("ha2")))
        sleep(0.1)
    holdover = (raw() - began) / 1e9
    wrong = n.finish().get("order", 0)
verdict(
    refused or wrong,
    f"{len(refused)} of {calls} true tokens gave FUTURE_TOKEN in a holdover of {holdover:.1f} s,"
    f" first at (seconds, half-width) {refused[:1]}; {wrong} reads out of order",
)
