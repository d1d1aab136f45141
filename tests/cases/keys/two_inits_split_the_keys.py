"""Right: `init` never overwrites, so one that exits 0 has left the files of one cluster (O13).

Trigger: two `init` on one folder at once, as when a deployment tool runs the step once for each
machine. In the control they run one after the other.
"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

from local import BIN, verdict

control = sys.argv[1:] == ["control"]
servers = [word for n in (1, 2, 3) for word in ("--server", f"s{n},east,127.0.0.{n}")]

for attempt in range(1, 401):
    with tempfile.TemporaryDirectory(prefix="case-") as folder:
        runs = []
        for _ in range(2):
            argv = [BIN / "spanclock", "init", "--dir", folder, *servers]
            runs.append(subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT))
            if control:
                runs[-1].wait()
        codes = [run.wait() for run in runs]
        texts = [path.read_text() for path in Path(folder).rglob("*.keys")]
        clusters = {name for text in texts for name in re.findall('cluster = "(.*)"', text)}
        if 0 in codes and len(clusters) > 1:
            verdict(True, f"try {attempt}: exits {codes}, and the folder has two clusters' keys")
verdict(False, "every folder held one cluster")
