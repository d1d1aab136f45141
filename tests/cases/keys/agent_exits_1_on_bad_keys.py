"""Right: daemons exit 2 on bad configuration (O18), as the server does for these same faults.
Trigger: the agent's key file is readable by all, missing, or of the wrong kind. The control spoils
agent.toml instead."""
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from local import BIN, cli, verdict

codes = {}
for name, spoil in {
    "readable by all": lambda keys: keys.chmod(0o644),
    "missing": Path.unlink,
    "wrong kind": lambda keys: shutil.copy(keys.parents[2] / "admin.keys", keys),
}.items():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        if cli(
            "init",
            "--dir",
            folder + "/c",
            *(f"--server=s{n},east,127.77.0.{n}:27340" for n in (1, 2, 3)),
        ).returncode:
            sys.exit(2)
        host, server = Path(folder, "c/hosts/east"), Path(folder, "c/servers/s1")
        (
            (host / "agent.toml").write_text("nonsense = 1\n")
            if sys.argv[1:] == ["control"]
            else spoil(host / "host.keys")
        )
        spoil(server / "server.keys")
        codes[name] = tuple(
            subprocess.run(argv, capture_output=True, timeout=10).returncode
            for argv in (
                [
                    BIN / "spanclock-agent",
                    "--config",
                    host / "agent.toml",
                    "--page",
                    folder + "/page",
                ],
                [
                    BIN / "spanclock-server",
                    "--config",
                    server / "server.toml",
                    "--note-dir",
                    folder,
                ],
            )
        )
verdict(any(pair != (2, 2) for pair in codes.values()), f"exit codes of (agent, server): {codes}")
