"""Right: one server in each site is outvoted if its clocks jump "by any amount", and hosts stay
under 5 ms (C20, B2; docs/guarantees.md).
Trigger: the steerer's counter jumps back by 19 years. In the control it jumps back by 10."""
import os
from time import sleep

from net import Net, sys, verdict

years = -10 if "control" in sys.argv else float(os.environ.get("YEARS", -19))
with Net([3], hosts=3, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    steerer = w.status()["steerer"]
    w.jump(steerer, counter=int(years * 365 * 86400) * 10**9)
    sleep(30)
    st = w.status()
    width = max(w.widths().values())
    refused = (w.D / f"{steerer}.log").read_text().count("the check refused a frame")
    verdict(
        False,
        (
            f"30 s after {steerer}'s jump, hosts are {width} ms wide; {st.get('steerer')} steers,"
            f" `status` names {len(st.get('waits', []))} waits, and {refused} frames were refused"
        ),
        late=width >= 5,
    )
