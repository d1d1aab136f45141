"""Right: `frame_ms` (1 to 10000) is the time between frames (O17), so at 10000 a healthy span
drifts by 3.5 ms at most and stays under 5 ms (B2). Trigger: `settings set --frame-ms 10000`, and no
fault. `control` sets 2000."""
from time import sleep

from net import Net, sys, until, verdict

period = 2000 if "control" in sys.argv else 10000
with Net([3], hosts=3, direct=True, remote=False, burst=1) as n:
    n.up()
    until(
        lambda: n.admin("settings", "set", "--frame-ms", period) == 0, 5, "the setting is refused"
    )
    widths = [(sleep(0.1), n.width("ha1"))[1] for _ in range(650)]
    drops = [k / 10 for k in range(1, 650) if widths[k] < widths[k - 1] * 0.6]
    verdict(
        False,
        (
            f"frame_ms {period}: the widest half-width is {max(widths)} ms; it narrowed at"
            f" {drops[:6]} s"
        ),
        late=max(widths) >= 5,
    )
