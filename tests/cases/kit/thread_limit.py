"""`spanclock order` on ten events, as a new user with a limit on processes. Needs root."""

import os
import random
import resource
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from world import BIN, verdict


def play(threads: int, first_column: str, *words: str) -> None:
    """The control has no limit."""

    def limit() -> None:
        if "control" not in sys.argv:
            resource.setrlimit(resource.RLIMIT_NPROC, (threads, threads))

    with tempfile.TemporaryDirectory(prefix="case-") as folder:
        os.chmod(folder, 0o755)
        program, ledger = shutil.copy(BIN / "spanclock", folder), Path(folder, "ledger.csv")
        rows = (f"{n},{18 * 10**17 + 100 * n},{18 * 10**17 + 100 * n + 50}\n" for n in range(10))
        ledger.write_text(f"{first_column},earliest_ns,latest_ns\n" + "".join(rows))
        ledger.chmod(0o644)
        try:
            done = subprocess.run(
                [program, "order", ledger, *words],
                user=random.randrange(50000, 60000),
                preexec_fn=limit,
                cwd=folder,
                capture_output=True,
                text=True,
                timeout=20,
            )
        except subprocess.TimeoutExpired:
            verdict(True, "a check of ten events had not ended after 20 s")
    said = (done.stderr or done.stdout).strip().splitlines()[:1]
    verdict(done.returncode not in (0, 2), f"exit {done.returncode}: {said}")
