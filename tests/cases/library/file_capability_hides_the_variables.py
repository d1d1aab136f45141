"""Right: with no file named and SPANCLOCK_SEEDS set, a remote handle takes its settings from the
environment. Only "a setuid program ignores these variables" (docs/api.md; L86), and a refusal says
why.
Trigger: the program's file has the capability to bind low ports, as many services' files do, and an
ordinary user runs it. In the control the file has no capability."""

import os
import shutil
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from world import BIN, World, verdict

BIND_LOW_PORTS = struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0)
servers = ["s1", "s2", "s3"]
if os.geteuid() != 0 or Path("/etc/spanclock/agent.toml").exists():
    sys.exit(2)
with World() as world, tempfile.TemporaryDirectory() as folder:
    world.init(dict.fromkeys(servers, "east"))
    world.start(*servers)
    world.healthy()
    os.chmod(folder, 0o755)
    program = shutil.copy(BIN / "spanclock", folder)
    if sys.argv[1:] != ["control"]:
        os.setxattr(program, "security.capability", BIND_LOW_PORTS)
    variables = {
        "SPANCLOCK_SITE": "east",
        "SPANCLOCK_SEEDS": ",".join(map(world.address, servers)),
        "SPANCLOCK_HOST_KEYS": (world.dir / "prod/hosts/east/host.keys").read_text(),
    }
    done = subprocess.run(
        [program, "now", "--remote", "--timeout", "5"],
        env=variables,
        user=65534,
        group=65534,
        capture_output=True,
        text=True,
    )
    verdict(
        done.returncode and "SPANCLOCK_SEEDS" not in done.stderr,
        f"`now --remote` exits {done.returncode}: {done.stderr.strip() or 'it gave a span'}",
    )
