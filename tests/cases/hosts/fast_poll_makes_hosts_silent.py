"""Right: a host that keeps to its poll is not listed as silent, and `status --check` passes on a
healthy cluster (O7; docs/monitoring.md).
Trigger: agent.toml has poll_ms = 40000, on oscillators good enough to stay under 5 ms. A majority
of the servers is down over a poll of the host, which then asks often for a while. Once all is well
again, the host is watched for a poll. In the control the servers run on."""
import time
from time import sleep

from net import Net, sys, until, verdict

with Net([3], hosts=1, ppm=20, flags=["--slew-ppm=30"], remote=False, burst=0, drift=0.3) as w:
    config = w.D / "c/hosts/a/agent.toml"
    config.write_text("poll_ms = 40000\n" + config.read_text())
    w.start(*w.core)
    w.admin("found", t=15)
    until(w.whole, 20, "no healthy cluster")
    sleep(3)
    w.start("ha1")
    until(lambda: w.width("ha1") < 5, 10, "no sync")
    if "control" not in sys.argv:
        w.kill("a1", "a2")
    sleep(2)
    # A restart brings the host's next poll forward.
    w.kill("ha1")
    w.start("ha1")
    sleep(3)
    w.start("a1", "a2")
    until(w.whole, 10, "the servers don't come back")
    end, silent, failed, looks, widest = time.monotonic() + 40, 0, 0, 0, 0
    while time.monotonic() < end:
        said = w.cli("status", "--check")
        looks += 1
        if "silent" in said.stdout + said.stderr:
            if not silent:
                print(w.cli("hosts").stdout)
            silent += 1
            failed += said.returncode != 0
        widest = max(widest, w.width("ha1"))
        sleep(1)
    verdict(
        silent,
        f"the running host, {widest} ms wide at most, was silent in {silent} of {looks} looks, and"
        f" {failed} of those failed `status --check`",
    )
