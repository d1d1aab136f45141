"""Right: a command that exits 3 is safe to repeat (O2), so `hosts --forget NAME` ends in exit 0, at
once or when it is repeated.
Trigger: one server is down while the host is forgotten, and then starts. In the control none is."""

import json
import sys

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:

    def hosts(*flags: str) -> list[dict[str, str]]:
        return list(json.loads(w.admin("hosts", "--json", *flags).stdout)["hosts"])

    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.host("h1", "east")
    w.healthy()
    name = until(lambda: hosts("--all"), 10, "the host is not listed")[0]["name"]
    w.kill("h1")
    until(lambda: [h for h in hosts() if h["state"] == "silent"], 40, "the host is not silent")
    away = [] if sys.argv[1:] == ["control"] else ["s2"]
    w.kill(*away)
    runs = [w.admin("hosts", "--forget", name)]
    w.start(*away)
    w.healthy()
    if runs[0].returncode == 3:
        runs.append(w.admin("hosts", "--forget", name))
    verdict(
        runs[-1].returncode,
        f"`hosts --forget` exits {[run.returncode for run in runs]}: {runs[-1].stderr.strip()}",
    )
