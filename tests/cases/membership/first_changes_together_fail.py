"""Right: with no fault and one steerer, changes that are asked for together are all made, and exit
0 (O8, C31).
Trigger: they are the first changes since `init`. In the control one change has gone before."""
import subprocess
import sys

from world import BIN, World, verdict

control = sys.argv[1:] == ["control"]
NAMES, failures = ["s1", "s2", "s3"], 0
for _ in range(5):
    with World() as w:
        w.init(dict.fromkeys(NAMES, "east"))
        w.start(*NAMES)
        w.healthy()
        if control and w.admin("settings", "set", "--poll-ms", 150).returncode:
            sys.exit(2)
        before = w.status()
        commands = [
            subprocess.Popen(
                [BIN / "spanclock", "settings", "set", "--host-site", f"site{n}"]
                + ["--config", w.dir / "prod/admin.toml"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            for n in range(6)
        ]
        said = {command.communicate()[1].strip() for command in commands}
        codes, after = [command.returncode for command in commands], w.status()
        if after["epoch"] == before["epoch"]:
            failures += sum(map(bool, codes))
        print("exits", codes, "versions", before["roster_version"], after["roster_version"], said)
verdict(failures, f"{failures} of 30 changes failed, with no takeover")
