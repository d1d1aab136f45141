"""Right: the runbook's steps for replacing a server work as written (O15), a change is confirmed
once a majority has it on disk (O8, C31), and a cluster in which nothing changes keeps its roster's
version.
Trigger: a site of two loses a machine. The operator removes that server, and adds its replacement
under the same name, at a new address. With the argument `site`, a site of three is lost and rebuilt
in that way. In the control the replacements get new names."""

import shutil
import sys
import time

from world import World, until, verdict

control, whole_site = "control" in sys.argv, "site" in sys.argv
west = ["b1", "b2", "b3"] if whole_site else ["b1", "b2"]
lost = west if whole_site else ["b2"]
with World() as w:
    sites = dict.fromkeys(["a1", "a2", "a3", "a4"], "a") | dict.fromkeys(west, "b")
    w.software_clocks()
    w.init(sites)
    w.start(*sites)
    w.healthy()
    time.sleep(2)
    w.power_off(*lost)
    for name in lost:
        until(lambda: w.admin("member", "remove", name).returncode == 0, 20, "no removal")
        shutil.rmtree(w.dir / "prod" / "servers" / name)
        w.numbers[f"old {name}"] = w.numbers[name]

    name = "b9" if control else lost[0]
    w.numbers[name] = 40
    adding = ("member", "add", name, "--site", "b", "--address", w.address(name))
    until(lambda: w.admin(*adding, "--files-only").returncode == 0, 5, "no files")
    w.adapt(name)
    w.start(name)
    time.sleep(5)  # the operator goes back to the other machine
    added = w.admin(*adding)
    print("member add exits", added.returncode, added.stderr.strip().splitlines()[-1:])

    if added.returncode:
        w.kill(name)
    until(lambda: w.admin("steer", "transfer").returncode == 0, 10, "no transfer")
    time.sleep(1)
    before, began = w.status()["roster_version"], time.monotonic()
    time.sleep(2)
    rate = (w.status()["roster_version"] - before) / (time.monotonic() - began)
    other = w.admin("settings", "set", "--poll-ms", 150)
    check = w.admin("status", "--check")
    verdict(
        added.returncode or other.returncode or rate > 1,
        f"member add exits {added.returncode}; after a change of steerer the roster's version rises"
        f" by {rate:.0f} a second, settings set exits {other.returncode}, and status --check exits"
        f" {check.returncode}",
    )
