"""Right: after a `recover` on another machine, commands change nothing until their operator vouches
for the servers too, and then work (O43). A look in between doesn't count as that.
Trigger: two of three servers are lost, and the first operator recovers the third. The second has
seen the cluster before, and the third has only its first seeds. The control loses no server."""

import json
import shutil
import sys

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
control = sys.argv[1:] == ["control"]
with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    for name in ("second.toml", "third.toml"):
        shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod" / name)
    w.start(*SERVERS)
    w.healthy(config="second.toml")
    if not control:
        w.kill("s1", "s2")
        until(lambda: not w.status().get("steerer"), 10, "the steerer stays")
        until(lambda: w.admin("recover", "--yes").returncode == 0, 20, "s3 is not recovered")

    def change(config: str, timeout: int = 15) -> int:
        words = ("settings", "set", "--poll-ms", 300, "--timeout", timeout)
        return int(w.admin(*words, config=config).returncode)

    codes = {"first": change("admin.toml")}
    for name in ("second", "third"):
        warned = "strays" in " ".join(w.status(config=f"{name}.toml")["warnings"])
        codes[f"{name} is warned"] = int(warned == control)
        codes[f"{name} lists"] = w.admin("member", "list", config=f"{name}.toml").returncode
        if not control:
            codes[f"{name} is refused"] = int(change(f"{name}.toml", 2) != 3)
    codes["second vouches"] = w.admin("recover", "--yes", config="second.toml").returncode
    codes["second changes"] = change("second.toml")
    (w.dir / "prod/fourth.toml").write_text(f'seeds = ["{w.address("s3")}"]\nkeys = "admin.keys"\n')
    codes["new seeds change"] = change("fourth.toml")
    verdict(any(codes.values()), f"0 is as it should be: {json.dumps(codes)}")
