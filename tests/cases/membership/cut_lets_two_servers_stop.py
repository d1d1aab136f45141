"""Right: `member wait-to-stop` lets no server stop as the second one down (O33).
Trigger: of four servers, s2 and s3 are cut apart, which only warns. s1 looks late in its turn, and
stops half a second after it is allowed to. The control cuts nothing."""

import subprocess
import sys
import time

from world import BIN, World, until, verdict

S = ["s1", "s2", "s3", "s4"]
with World(relayed=True) as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.host("h1", "east")
    w.healthy()
    if w.admin("steer", "transfer", "s4").returncode:
        sys.exit(2)
    if sys.argv[1:] != ["control"]:
        w.cut(["s2"], ["s3"])
        until(lambda: "link is cut" in str(w.status().get("warnings")), 10, "no cut is seen")

    def ask_at(second: float, name: str) -> "subprocess.Popen[bytes]":
        """At that second of the round of turns."""
        time.sleep((second - until(lambda: w.now("h1"), 5, "no time")[1] / 1e9) % 12)
        words = ["member", "wait-to-stop", name, "--config", w.dir / "prod/admin.toml"]
        w.procs["hook-" + name] = hook = subprocess.Popen([BIN / "spanclock", *words])
        return hook

    hooks: dict[str, "subprocess.Popen[bytes]"] = {}

    def let_go() -> list[str]:
        return [name for name, hook in list(hooks.items()) if hook.poll() == 0]

    def stop_first() -> None:
        if names := until(let_go, 26):
            time.sleep(0.5)
            w.kill(names[0])

    hooks["s1"] = ask_at(0.88, "s1")
    w.thread(stop_first)
    hooks["s2"] = ask_at(2.2, "s2")
    until(let_go, 24, "neither server may stop")
    both = until(lambda: len(let_go()) == 2, 4)
    verdict(both, f"these were let go: {let_go()}")
