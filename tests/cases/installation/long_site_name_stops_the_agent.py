"""Right: a name takes 63 bytes (O16), and a daemon with a bad configuration exits 2 (O18). One that
takes a longer name all the same must work.
Trigger: `spanclock-agent --site` with 64 bytes, and with 1,000. The control has 63."""

import sys
import time

from world import World, until, verdict

SITES = {"s1": "east", "s2": "east", "s3": "east"}
with World() as w:
    w.init(SITES)
    w.start(*SITES)
    w.healthy()
    wrong, figures = False, []
    for length in (63,) if "control" in sys.argv else (64, 1000):
        name = f"h{length}"
        w.argv[name] = [
            w.bin / "spanclock-agent",
            *("--config", w.dir / "prod/hosts/east/agent.toml", "--page", w.shm / f"{name}.page"),
            *("--name", name, "--site", "x" * length),
        ]
        w.start(name)
        agent = w.procs[name]

        def listed() -> bool:
            return name in w.admin("hosts", "--all").stdout

        until(lambda: agent.poll() is not None or listed(), 8)
        time.sleep(0.5)
        wrong |= agent.poll() != 2 and not (agent.poll() is None and listed())
        last = ["", *(w.dir / f"{name}.log").read_text().splitlines()][-1]
        figures.append(f"{length} bytes: exit {agent.poll()}, listed: {listed()}, {last[-70:]}")
    verdict(wrong, "\n".join(figures))
