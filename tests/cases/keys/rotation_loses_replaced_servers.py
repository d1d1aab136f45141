"""Right: commands work after all seeds are replaced (O5), `key rotate` among them (S9).
Trigger: the operator works from a copy of admin.toml, as docs/configuration.md has it, and gives
`member add` the folder with --dir. The control works from the folder's own admin.toml."""

import os
import shutil
import sys
import time

from world import World, verdict

at = "prod" if sys.argv[1:] == ["control"] else "etc"
with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    (w.dir / "etc").mkdir()
    for name in ("admin.toml", "admin.keys"):
        shutil.copy(w.dir / "prod" / name, w.dir / "etc")
    os.environ["SPANCLOCK_ADMIN_CONFIG"] = str(w.dir / at / "admin.toml")
    for old, new in (("s1", "s4"), ("s2", "s5"), ("s3", "s6")):
        add = ("member", "add", new, "--site", "east", "--address", w.address(new))
        assert w.cli(*add, "--dir", w.dir / "prod", "--files-only").returncode == 0
        w.adapt(new)
        w.start(new)
        assert w.cli(*add, "--dir", w.dir / "prod").returncode == 0
        assert w.cli("member", "remove", old).returncode == 0
        time.sleep(1)
        w.kill(old)
        w.healthy(at=at)
    done = w.cli("key", "rotate", "add", "--dir", w.dir / "prod")
    verdict(done.returncode != 0, f"the step `add` exits {done.returncode}: {done.stderr.strip()}")
