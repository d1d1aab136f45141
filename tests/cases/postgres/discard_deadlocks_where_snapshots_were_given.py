"""Right: an old partition can be dropped under discard_snapshots on a subscriber (P22).
Trigger and control: those of discard_deadlocks_with_subscribers_worker, in a database that gave a
snapshot before it subscribed."""

import subprocess
import sys
from pathlib import Path

scene = Path(__file__).with_name("discard_deadlocks_with_subscribers_worker.py")
sys.exit(subprocess.run([sys.executable, scene, "shown", *sys.argv[1:]]).returncode)
