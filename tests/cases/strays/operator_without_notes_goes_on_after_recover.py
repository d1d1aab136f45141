"""Right: where no notes can be kept, as in a pod, `recover` says that changes will be refused, and
names a way on that works (O43).
Trigger: two of three servers are lost, and stay among the seeds. In the control the notes can be
kept."""

import json
import shutil
import sys

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
control = sys.argv[1:] == ["control"]
with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    for folder in ("pod", "copy"):
        (w.dir / folder).mkdir()
        for name in ("admin.toml", "admin.keys"):
            shutil.copy(w.dir / "prod" / name, w.dir / folder)
    if not control:
        (w.dir / "pod/admin.toml.seen.new").mkdir()  # which stops root too
    w.start(*SERVERS)
    w.healthy(at="pod")
    w.kill("s1", "s2")
    until(lambda: not w.status().get("steerer"), 10, "the steerer stays")
    first = w.admin("recover", "--yes", "--timeout", 20, at="pod")
    until(lambda: w.status().get("steerer"), 10, "s3 is not recovered")
    again = w.admin("recover", "--yes", at="pod")
    wrong = {
        "the first names the way": ("--config" in first.stderr) == control,
        "the second names it": ("--config" in again.stderr) == control,
        "the second's exit": again.returncode != (0 if control else 1),
    }
    at = "pod" if control else "copy"
    wrong["vouching"] = w.admin("recover", "--yes", at=at).returncode != 0
    wrong["a change"] = w.admin("settings", "set", "--unmasked-site", "east", at=at).returncode != 0
    verdict(any(wrong.values()), f"wrong: {json.dumps(wrong)}; it said {again.stderr!r}")
