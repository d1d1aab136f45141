"""Right: if most hosts that hand the time back are right, sound hosts stay in order (B1, N7).
Trigger: the scene of few_near_hosts_set_the_site_scope, but five of the site's seven hosts are
frozen. The control has no freeze."""

import subprocess
import sys
from pathlib import Path

scene = Path(__file__).with_name("few_near_hosts_set_the_site_scope.py")
sys.exit(subprocess.run([sys.executable, scene, "five", *sys.argv[1:]]).returncode)
