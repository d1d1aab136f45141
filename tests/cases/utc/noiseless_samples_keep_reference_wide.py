"""Right: as in equal_samples_keep_paused_reference_wide.py (U7).
Trigger: the wall clock is right, but the receiver has no noise, so its samples are all alike to the
nanosecond. In the control it has some."""

import os
import sys
from pathlib import Path

if sys.argv[1:] != ["control"]:
    os.environ["NOISE_S"] = "0"
scene = Path(__file__).resolve().with_name("equal_samples_keep_paused_reference_wide.py")
os.execv(sys.executable, [sys.executable, scene, "control"])
