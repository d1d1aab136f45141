"""Right: two agents never write to one clockbound_dir, whichever release each is of (O25).
Trigger: one is of the last release, and starts first or second. In the control both are new."""
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from local import cluster, verdict

NEW = "build/bin/spanclock-agent"
OLD = NEW if sys.argv[1:] == ["control"] else os.environ["LAST_RELEASE"] + "/" + NEW


def writes(agent, folder):
    files = subprocess.run(["ls", "-l", f"/proc/{agent.pid}/fd"], capture_output=True, text=True)
    return f"{folder}/shm" in files.stdout


with cluster() as (home, _), tempfile.TemporaryDirectory(dir="/dev/shm") as top:
    host, shared = next(home.glob("c/hosts/*/*.toml")), []
    lines = [n for n in host.read_text().splitlines() if not n.startswith(("page", "listen"))]
    for turn, programs in enumerate(((OLD, NEW), (NEW, OLD))):
        folder, agents = Path(top, f"feed{turn}"), []
        folder.mkdir()
        folder.chmod(0o755)
        try:
            for n, program in enumerate(programs):
                config = host.with_name(f"more{turn}{n}.toml")
                own = [f'page = "{top}/page{turn}{n}"', f'clockbound_dir = "{folder}"']
                config.write_text("\n".join(own + lines))
                agents.append(
                    subprocess.Popen([program, "--config", config], stderr=subprocess.DEVNULL)
                )
                for _ in range(50 if n else 300):
                    if writes(agents[n], folder):
                        break
                    time.sleep(0.1)
                if not writes(agents[0], folder):
                    sys.exit(2)
            shared.append(writes(agents[1], folder))
        finally:
            for agent in agents:
                agent.kill()
                agent.wait()
    verdict(any(shared), f"the second wrote too: {shared} (old first, new first)")
