"""Right: while a majority runs, changes are confirmed and kept, and `status` shows the last one
(O5, O8), also in the middle of an upgrade from 0.6.0 (docs/upgrades.md).
Trigger: the operator reaches the servers at their `wan_address`. s1 has been upgraded. After a
change it is cut off from s2 and s3, but not from the operator. In the control the servers have no
`wan_address`."""

import json
import os
import re
import shutil
import sys
import time
from pathlib import Path

from world import BIN, World, verdict

CONTROL = sys.argv[1:] == ["control"]
SERVERS = ["s1", "s2", "s3"]
with World(relayed=True) as w:

    def wan(name: str) -> str:
        return w.address(name) if CONTROL else f"{w.real}.{w.number(name)}:{w.port}"

    def must(*words: object) -> None:
        if (done := w.admin(*words)).returncode:
            print("could not set the scene:", words, done.stderr)
            sys.exit(2)

    def poll_ms(config: str) -> int:
        return int(w.status(config=config)["settings"]["host_poll_ns"]) // 10**6

    w.bin = Path(os.environ["LAST_RELEASE"]) / "build/bin"
    flags = [f"--server={name},east,{w.address(name)},{wan(name)}" for name in SERVERS]
    w.cli("init", "--dir", w.dir / "prod", *flags)
    toml, seeds = w.dir / "prod/admin.toml", json.dumps([wan(name) for name in SERVERS])
    toml.write_text(re.sub(r"seeds = \[[^]]*]", f"seeds = {seeds}", toml.read_text()))
    shutil.copy(toml, w.dir / "prod/fresh.toml")
    for name in SERVERS:
        path = w.dir / "prod/servers" / name / "server.toml"
        path.write_text(re.sub(r"(?m)^listen = .*\n", "", path.read_text()))
        w.adapt(name)
    if not CONTROL:
        w.cut(["outside"], SERVERS)
    w.start(*SERVERS)
    must("found")
    w.healthy()
    w.bin = BIN
    w.kill("s1")
    w.argv["s1"][0] = BIN / "spanclock-server"
    w.start("s1")
    w.healthy()
    must("steer", "transfer", "s3")
    must("settings", "set", "--poll-ms", 150)
    must("steer", "transfer", "s2")
    w.healthy()
    w.cut(["s1"], ["s2", "s3"])
    time.sleep(3)
    must("settings", "set", "--poll-ms", 200)
    ends = [
        w.admin("settings", "set", "--takeover-ms", ms, "--timeout", 3).returncode
        for ms in (410, 420, 430, 440)
    ]
    shown, kept = poll_ms("admin.toml"), poll_ms("fresh.toml")
    verdict(
        any(ends) or (shown, kept) != (200, 200),
        f"poll_ms was set to 200; changes of takeover_ms then exit {ends}; `status` shows poll_ms "
        f"{shown}, and the steerer has {kept}",
    )
