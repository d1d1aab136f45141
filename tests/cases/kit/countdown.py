"""After a power cut in `net`, the cluster counts down to a new era on a true word."""

import time
from typing import Any

from net import Net, until, verdict


class Countdown:
    def __init__(self, w: Net, outage_s: int, steerer: str | None = None) -> None:
        """All wall clocks move on by `outage_s` while the machines are off."""
        self.w, self.outage, self.steerer = w, outage_s * 10**9, steerer
        self.everyone = w.core + w.hosts
        self.backup = {name: w.state(name).read_bytes() for name in w.core}

    def power_returns(self) -> None:
        w, steerer = self.w, self.steerer
        w.start(*self.everyone)
        until(
            lambda: (st := w.status()).get("steerer") and st["waits"], 20, "the servers don't wait"
        )
        if steerer:
            until(
                lambda: w.admin("steer", "transfer", steerer) == 0, 10, f"{steerer} does not steer"
            )
        if w.admin("recover", "--yes", "--no-host-survived", t=15):
            until(lambda: False, 0, w.said)

    def begin(self) -> dict[str, Any]:
        """Gives the status, with under 35 s to go."""
        self.w.off(*self.everyone)
        for name in self.everyone:
            self.w.jump(name, wall=self.outage)
        self.power_returns()
        time.sleep(1.5)
        status: dict[str, Any] = self.w.status()
        until(
            lambda: status.get("waits") and status["waits"][0]["left_ns"] < 35e9,
            0.1,
            f"no short wait: {status.get('waits')}",
        )
        return status

    def restore_and_judge(self) -> None:
        """Awaits the era, cuts the power again, and restores the disks from before that era."""
        w = self.w
        span = until(lambda: w.now("ha1"), 60, "no new era")
        ahead = (span[0] - time.time_ns() - self.outage) / 1e9
        time.sleep(1)
        before = len(w.bad("order"))

        w.off(*self.everyone)
        for name in w.core:
            w.disk(name, self.backup[name])
        self.power_returns()
        until(lambda: w.now("ha1"), 60)
        time.sleep(1)
        counts = w.finish()
        verdict(
            ahead > 2 or counts["order"],
            f"the era began {ahead:.1f} s ahead of the date, with {before} reads out of order;"
            f" after the restore {counts['order']} were, by up to"
            f" {counts['max_order_ms'] / 1000:.1f} s",
        )
