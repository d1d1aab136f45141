"""Right: servers of this release take nothing from those before 0.6.0, `status` and `recover` say
so, and nothing is lost (docs/upgrades.md).
Trigger: a cluster of 0.4.0 is upgraded one server at a time, with no step by way of 0.6.0. Its
agents are of this release from the time that a server is. In the control it is of 0.6.0."""

import os
import sys
import time
from pathlib import Path

from world import BIN, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
control = "control" in sys.argv
with World() as w:

    def upgrade(*names: str) -> None:
        for name in names:
            w.kill(name)
            w.argv[name][0] = BIN / w.argv[name][0].name
            w.start(name)

    def kept() -> list[object]:
        status = w.status()
        members = [[one[key] for key in ("name", "site", "address")] for one in status["members"]]
        return [status["era"], members, status["settings"] | {"feature_level": "rises by itself"}]

    def is_ignoring() -> bool:
        return any(member.get("rejected_packets") for member in w.status()["members"])

    w.bin = Path(os.environ["LAST_RELEASE" if control else "RELEASE_0_4_0"], "build/bin")
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    for host in H:
        w.host(host, "east")
    w.healthy()
    w.bin = BIN
    before = kept()
    upgrade("s1", *H)
    until(lambda: "0.7.1" in w.admin("status").stdout, 10, "s1 doesn't answer")
    ignored = bool(until(is_ignoring, 3 if control else 20))
    named = "before 0.6.0, which are s2, s3;" in w.admin("status").stdout
    refused = "before 0.6.0" in w.admin("recover", "--trust-hosts", "--yes").stderr
    for server in S[1:]:
        upgrade(server)
        until(lambda: w.status().get("steerer"), 20, "nobody steers")
    until(lambda: all(map(w.now, H)), 20, "the hosts don't read")
    time.sleep(2)
    wrong, same = disorder(w.reads)[0], kept() == before
    verdict(
        wrong or not same or control in (ignored, named, refused),
        f"ignored: {ignored}; named: {named}; `recover` refused: {refused}; the era and roster "
        f"are kept: {same}; {wrong} of {len(w.reads)} reads are out of order",
    )
