"""Right: a change waits only if it would leave no majority that runs and can save (O8).
Trigger: as in the case that this plays, but the old server is dead. In the control the new server
has a new name."""

import runpy
import sys
from pathlib import Path

sys.argv.append("dead")
runpy.run_path(str(Path(__file__).with_name("joiner_is_answered_at_its_namesakes_address.py")))
