"""Right: `recover --no-host-survived` is refused while a host in reach can still read (O12).
Trigger: the scene of recover_overlooks_slow_host, but the servers come back on disks from before
that host. In the control they keep their disks."""

import subprocess
import sys
from pathlib import Path

scene = Path(__file__).with_name("recover_overlooks_slow_host.py")
words = [] if sys.argv[1:] == ["control"] else ["old-disks"]
sys.exit(subprocess.run([sys.executable, scene, *words]).returncode)
