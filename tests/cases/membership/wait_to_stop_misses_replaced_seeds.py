"""Right: commands work after all seeds are replaced (O5), so `member wait-to-stop` waits while
another server is down, and does not say that there is nothing to wait for.
Trigger: all three servers from `init` have been replaced. The control keeps one of them."""
import subprocess
import sys

from world import BIN, World, verdict

control = sys.argv[1:] == ["control"]
OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    w.start(*OLD)
    w.healthy()
    for name in NEW:
        w.join(name, "east")
    for name in OLD[control:]:
        if w.admin("member", "remove", name).returncode:
            sys.exit(2)
        w.kill(name)
    w.healthy()
    w.kill("s5")
    argv = [BIN / "spanclock", "member", "wait-to-stop", "s4"]
    try:
        done = subprocess.run(
            [*argv, "--config", w.dir / "prod/admin.toml"],
            capture_output=True,
            text=True,
            timeout=20,
        )
    except subprocess.TimeoutExpired:
        verdict(False, "it still waits for s5")
    verdict(True, f"s5 is down, yet it exits {done.returncode}: {done.stderr.strip()}")
