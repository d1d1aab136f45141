"""Right: admin.toml.seen keeps the era that its cluster was seen in, which guards `found`
(docs/commands.md).
Trigger: a `status --watch` goes on while its admin.toml and admin.keys are replaced by those of
another cluster. In the control it has been stopped."""

import shutil
import subprocess
import sys
import time

from world import World, until, verdict

with World() as w:
    w.init({"s1": "east"})
    w.init({"t1": "east"}, at="next")
    w.start("s1", "t1")
    w.healthy()
    w.healthy(at="next")
    shown = w.dir / "watch.json"
    words = ["status", "--watch", "--json", "--config", w.dir / "prod/admin.toml"]
    with shown.open("w") as out:
        w.procs["watch"] = subprocess.Popen([w.bin / "spanclock", *words], stdout=out)
    until(shown.read_text, 10, "the watch shows nothing")
    if sys.argv[1:] == ["control"]:
        w.kill("watch")
    for name in ("admin.toml", "admin.keys"):
        shutil.copy(w.dir / "next" / name, w.dir / "prod" / name)
    time.sleep(2)
    w.healthy()
    time.sleep(3)
    note = (w.dir / "prod/admin.toml.seen").read_text()
    verdict('"t1"' not in note, f"the note is of the {'new' if 't1' in note else 'old'} cluster")
