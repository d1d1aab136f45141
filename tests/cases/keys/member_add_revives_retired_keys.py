"""Right: after `key rotate retire` the old keys stop working (S9), and a folder from a backup does
not bring them back.
Trigger: prod/ is restored from a backup made between `use` and `retire`, and a server is then added
by the runbook. The control's backup was made after `retire`."""
import json
import shutil
import signal
import sys
import time

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
S = ["s1", "s2", "s3"]
with World() as w:
    prod, backup, leaked = w.dir / "prod", w.dir / "backup", w.dir / "leaked"
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.healthy()
    leaked.mkdir()
    shutil.copy(prod / "admin.keys", leaked)
    seeds = json.dumps([w.address(name) for name in [*S, "s4"]])
    (leaked / "admin.toml").write_text(f'seeds = {seeds}\nkeys = "admin.keys"\n')
    for step in ("add", "use", "retire"):
        until(lambda: w.cli("key", "rotate", step, "--dir", prod).returncode == 0, 30, f"no {step}")
        w.signal(signal.SIGHUP, *S)
        time.sleep(0.5)
        if step == ("retire" if control else "use"):
            shutil.copytree(prod, backup, ignore=shutil.ignore_patterns("data"))

    def change():
        return w.admin("settings", "set", "--poll-ms", 777, "--timeout", 3, at="leaked").returncode

    if change() == 0:
        sys.exit(2)
    add = ("member", "add", "s4", "--site", "east", "--address", w.address("s4"))
    files = w.admin(*add, "--files-only", at="backup")
    if files.returncode:
        verdict(control, f"member add is refused: {files.stderr.strip()}")
    w.adapt("s4", "backup")
    w.start("s4")
    added = w.admin(*add, at="backup")
    time.sleep(1)
    code = change()
    poll = json.loads(w.admin("settings", "show", "--json").stdout)["host_poll_ns"] // 10**6
    check = w.admin("status", "--check").returncode
    verdict(
        poll == 777,
        f"member add exits {added.returncode} {added.stderr.strip()!r}, status --check {check};"
        f" the retired admin key's change exits {code}, and poll_ms is {poll}",
    )
