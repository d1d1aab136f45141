"""Right and trigger: as in first_id_aborts_without_memory.py, but glibc has no static thread-local
storage to spare, as when other plug-ins have used it up."""

import os
import runpy
from pathlib import Path

os.environ["GLIBC_TUNABLES"] = "glibc.rtld.optional_static_tls=0"
runpy.run_path(str(Path(__file__).with_name("first_id_aborts_without_memory.py")))
