"""Right: `found` is refused if this admin.toml has seen the cluster run (O10), so that stamps never
go back (B1). Trigger: admin.toml lies in a read-only folder. In the control it is writable.
This is the scene of read_only_folder_disables_guard, judged by `found` alone."""

import re
import subprocess
import sys
from pathlib import Path

from world import verdict

scene = Path(__file__).with_name("read_only_folder_disables_guard.py")
played = subprocess.run([sys.executable, scene, *sys.argv[1:]], capture_output=True, text=True)
figures = re.search(r"a second found exits (\d+) .* (\d+) of \d+ reads lie below.*", played.stdout)
if not figures:
    print("could not set the scene:", played.stdout, played.stderr)
    sys.exit(2)
verdict(figures.groups() != ("1", "0"), figures[0])
