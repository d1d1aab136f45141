"""Right: `recover` goes on with the servers that are left, once the others are down (C43, O11).
Trigger: two of three servers are lost, and one host's agent is restarted every second, as by a
supervisor. In the control it keeps running."""

import sys
import threading
import time

from world import World, until, verdict

with World() as w:
    w.software_clocks()
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    w.start("s1", "s2", "s3")
    w.healthy()
    w.host("h1", "a")
    until(lambda: w.now("h1"), 10, "the host doesn't read")
    ended = threading.Event()

    def restart() -> None:
        while not ended.wait(1):
            w.kill("h1")
            w.start("h1")

    restarts = threading.Thread(target=restart, daemon=True)
    if sys.argv[1:] != ["control"]:
        restarts.start()
    w.power_off("s2", "s3")
    time.sleep(25)
    done = w.admin("recover", "--yes", "--timeout", 30)
    ended.set()
    if restarts.is_alive():
        restarts.join()
    print((done.stderr + done.stdout).strip().splitlines()[-1])
    verdict(done.returncode != 0, f"recover exits {done.returncode} (0 is right)")
