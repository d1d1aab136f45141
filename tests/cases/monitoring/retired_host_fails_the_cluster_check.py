"""Right: a host that is shut down on purpose, as an autoscaler does, leaves without the
administrator's key. It doesn't fail `status --check` or hold up a rotation of keys. One that dies
fails the check, until it expires.
Trigger: an agent gets SIGTERM, and another SIGKILL. The control leaves both running."""

import json
import signal
import sys

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]


def states(w: World) -> dict[str, str]:
    said = w.admin("hosts", "--all", "--json", config="read-only.toml").stdout
    return {host["name"]: host["state"] for host in json.loads(said or "{}").get("hosts", [])}


with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    folder = w.dir / "prod"
    for name in SERVERS:
        config = folder / "servers" / name / "server.toml"
        config.write_text("host_expiry_s = 10\n" + config.read_text())
    w.start(*SERVERS)
    for name in ("h1", "h2", "h3"):
        w.host(name, "east", "prod", "--name", name)
    w.healthy()
    assert w.cli("key", "read-only", "--dir", folder).returncode == 0
    until(lambda: all(states(w).get(x) == "ok" for x in ("h1", "h2", "h3")), 20, "hosts unheard")
    if "control" in sys.argv:
        verdict(w.admin("status", "--check").returncode, "nothing has left")

    w.signal(signal.SIGTERM, "h2")
    if not until(lambda: states(w).get("h2") == "left", 10):
        verdict(True, f"h2 has not left: {states(w)}")
    for step in ("add", "use", "retire"):
        done = w.cli("key", "rotate", step, "--dir", folder, "--timeout", 15)
        if done.returncode:
            verdict(True, f"`key rotate {step}`: {done.stderr}")
        w.signal(signal.SIGHUP, *SERVERS, "h1", "h3")

    w.kill("h3")
    seen: set[tuple[str, str]] = set()

    def only_h1_is_listed() -> bool:
        now = states(w)
        seen.update(now.items())
        return list(now) == ["h1"]

    until(only_h1_is_listed, 60)
    check = w.admin("status", "--check", config="read-only.toml")
    wrong = check.returncode or ("h2", "silent") in seen or ("h3", "silent") not in seen
    verdict(wrong, f"`status --check` exits {check.returncode}, after {sorted(seen)}")
