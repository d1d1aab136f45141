"""Watches whether two hosts of `net` read in order in their site's scope."""

import time

from net import MS, Net, verdict


def judge_pair(net: Net, hosts: tuple[str, str], seconds: float) -> None:
    """Ends the case. It is wrong if a read ends below one that came before it, or none succeeds."""
    gaps = []
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for order in (hosts, hosts[::-1]):
            earlier, later = (net.now(host, "site") for host in order)
            if earlier and later:
                gaps.append((earlier[0] - later[1]) / MS)
        time.sleep(0.1)
    wrong = [gap for gap in gaps if gap > 0]
    verdict(
        bool(wrong) or not gaps,
        f"{len(wrong)} of {len(gaps)} pairs of two sound hosts are out of order,"
        f" by up to {max(wrong, default=0):.1f} ms",
    )
