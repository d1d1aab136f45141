"""Right and trigger: as in cut_page_ends_masked_reader.py, but the thread has read before it blocks
SIGBUS."""

import os
import runpy
from pathlib import Path

os.environ["READS_FIRST"] = "1"
runpy.run_path(str(Path(__file__).with_name("cut_page_ends_masked_reader.py")))
