"""Right: `status` names what is wrong and a remedy that works (O6), and alarms are true (C15).
Trigger: a server is removed and added to another site, but still runs on its old server.toml. In
the control it is restarted on a corrected one."""

import sys
import time

from world import World, verdict

with World() as w:
    sites = {f"{site}{n}": site for site in "ab" for n in (1, 2, 3)} | {"x": "a"}
    w.init(sites)
    w.start(*sites)
    w.healthy()
    config = w.dir / "prod/servers/x/server.toml"

    def correct() -> None:
        config.write_text(config.read_text().replace('site = "a"', 'site = "b"'))
        w.kill("x")
        w.start("x")

    if w.admin("member", "remove", "x").returncode:
        sys.exit(2)
    if sys.argv[1:] == ["control"]:
        correct()
    place = ("--site=b", "--address", w.address("x"))
    if w.admin("member", "add", "x", *place, "--no-files").returncode:
        sys.exit(2)
    time.sleep(4)
    named = any("server.toml says 'a'" in wait["why"] for wait in w.status()["waits"])
    if named:
        correct()
        w.healthy()
    check = w.admin("status", "--check").returncode
    verdict(
        named == (sys.argv[1:] == ["control"]) or check or w.events("alarm"),
        f"the cause is {'named' if named else 'not named'}; then `status --check` exits {check}, "
        f"with {len(w.events('alarm'))} alarms",
    )
