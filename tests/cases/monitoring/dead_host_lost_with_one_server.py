"""Right: a silent host stays listed, and fails `status --check`, until it returns, is forgotten, or
ALL its servers restart (O22, O7).
Trigger: hosts die while the servers' HTTP port is on, as `init` sets it; then ONE of their three
servers restarts.
The control has no HTTP port, so the steerer takes no census of its own."""
import json
import sys
import time

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
S, H = ["s1", "s2", "s3"], [f"h{n}" for n in range(1, 31)]
with World() as w:

    def listed():
        return {
            h["name"]
            for h in json.loads(w.admin("hosts", "--json").stdout)["hosts"]
            if h["state"] == "silent"
        }

    w.init(dict.fromkeys(S, "east"))
    for s in [] if control else S:
        config = w.dir / "prod/servers" / s / "server.toml"
        config.write_text(f'http = "{w.real}.{w.number(s)}:{w.port + 2}"\n' + config.read_text())
    w.start(*S)
    for h in H:
        w.host(h, "east")
        w.kill(h)
        w.argv[h] += ["--name", h]
        w.start(h)
    w.healthy()
    time.sleep(20)
    for h in H:
        w.kill(h)
        time.sleep(0.17)
    time.sleep(25)
    before = listed()
    if len(before) != len(H):
        print("could not set the scene:", before)
        sys.exit(2)
    w.kill("s2")
    w.start("s2")
    until(
        lambda: w.admin("status", "--check", "--servers-only").returncode == 0, 10, "s2 is not back"
    )
    time.sleep(1)
    lost = before - listed()
    verdict(
        lost, f"{len(lost)} of {len(H)} dead hosts left the list when one server of three restarted"
    )
