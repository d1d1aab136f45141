"""Right: the claim of `recover` lapses 3 s after the command ends (O11), and a change that exits 0
is kept (B5, O8).
Trigger: the scene of paused_server_obeys_a_lapsed_recover, but the server's clocks stand still too.
Its wall clock is set right 0.5 s after the thaw. In the control they run on."""

import subprocess
import sys
from pathlib import Path

scene = Path(__file__).with_name("paused_server_obeys_a_lapsed_recover.py")
words = [] if "control" in sys.argv else ["frozen"]
sys.exit(subprocess.run([sys.executable, scene, *words]).returncode)
