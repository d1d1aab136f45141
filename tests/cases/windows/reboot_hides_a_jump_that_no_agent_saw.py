"""Right: `order --doubtful` proves no false order (G9).
Trigger: the scene of lost_page_hides_a_jump, but the host reboots before any agent has run on the
clocks that jumped. In the control it only starts its agent again."""

import subprocess
import sys
from pathlib import Path

scene = Path(__file__).with_name("lost_page_hides_a_jump.py")
sys.exit(subprocess.run([sys.executable, scene, "reboot", *sys.argv[1:]]).returncode)
