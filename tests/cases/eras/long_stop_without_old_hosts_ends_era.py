"""Right: on `recover --down-for`, servers that kept their notes go on in their era (C38).
Trigger: the scene of long_stop_of_processes_ends_era, but every host has rebooted meanwhile. In the
control none has."""

import subprocess
import sys
from pathlib import Path

scene = Path(__file__).with_name("long_stop_of_processes_ends_era.py")
sys.exit(subprocess.run([sys.executable, scene, "rebooted", *sys.argv[1:]]).returncode)
