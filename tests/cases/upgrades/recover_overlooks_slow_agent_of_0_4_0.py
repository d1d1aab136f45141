"""Right: `recover --no-host-survived` is refused while a host in reach can still read (O12).
Trigger: the scene of old_disks_forget_slow_host, with an agent of 0.4.0. In the control it is of
this release."""

import subprocess
import sys
from pathlib import Path

scene = Path(__file__).parent.parent / "recover/recover_overlooks_slow_host.py"
words = ["old-disks"] + ["old-agent"] * ("control" not in sys.argv)
sys.exit(subprocess.run([sys.executable, scene, *words]).returncode)
