"""Right: with no fault, changes that are asked for together are all made, and exit 0 (O8, C31).
Trigger: four servers of nine are removed at once, and one of them steers. In the control none of
them does."""
import subprocess
import sys

from world import BIN, World, until, verdict

control = sys.argv[1:] == ["control"]
NAMES, LEAVING = [f"s{n}" for n in range(1, 10)], ["s1", "s2", "s3", "s4"]
with World() as w:
    w.init(dict.fromkeys(NAMES, "east"))
    w.start(*NAMES)
    w.healthy()
    w.admin("settings", "set", "--poll-ms", 150)  # see first_changes_together_fail.py
    failures, config = [], ("--config", w.dir / "prod/admin.toml")
    for _ in range(5):
        steerer = "s9" if control else "s1"
        until(lambda: w.admin("steer", "transfer", steerer).returncode == 0, 10, "no transfer")
        commands = {
            name: subprocess.Popen(
                [BIN / "spanclock", "member", "remove", name, *config],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )
            for name in LEAVING
        }
        for name, command in commands.items():
            said = command.communicate()[1].strip()
            if command.returncode:
                failures.append(name)
                print(f"member remove {name} exits {command.returncode}: {said}")
        print("members:", [member["name"] for member in w.status()["members"]])
        for name in LEAVING:
            w.admin(
                "member", "add", name, "--site=east", "--address", w.address(name), "--no-files"
            )
        w.healthy()
    verdict(failures, f"{len(failures)} of 20 removals failed")
