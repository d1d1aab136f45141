"""Right: one command takes effect once, and a change that was acknowledged after that stays (B5,
C31, O8).
Trigger: `member remove s4` is saved, but its sender hears nothing for 3 s and the steerer crashes;
meanwhile another administrator sees s4 gone and adds its replacement under the same name. The
control leaves out the steerer's crash."""

import json
import shutil
import signal
import struct
import subprocess
import sys
import time

from world import BIN, MS, World, until, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    names = ["s1", "s2", "s3", "s4", "s5"]
    w.init({name: "a" for name in names})
    # only so that the pause comes in time
    (w.shm / "disk").write_bytes(struct.pack("<qqq", 50 * MS, 0, 0))
    for name in names:
        w.argv[name] = [
            "env",
            f"LD_PRELOAD={BIN}/spanclock-lab-disk.so",
            f"SPANCLOCK_LAB_DISK={w.shm}/disk",
        ] + w.argv[name]
    w.start(*names)
    w.healthy()
    w.admin("steer", "transfer", "s1")

    def members():
        return {
            m["name"]: m["address"]
            for m in json.loads(w.admin("member", "list", "--json").stdout)["members"]
        }

    w.power_off("s4")
    time.sleep(0.5)
    w.procs["first"] = first = subprocess.Popen(
        [BIN / "spanclock", "member", "remove", "s4", "--config", w.dir / "prod/admin.toml"],
        stdout=subprocess.DEVNULL,
    )
    until(lambda: "removing s4" in (w.dir / "s1.log").read_text(), 5, "the removal did not begin")
    first.send_signal(signal.SIGSTOP)
    until(lambda: "s4" not in members(), 5, "s4 was not removed")
    print("saved, without s4:", sorted(members()))
    if not control:
        w.kill("s1")
        until(lambda: w.status()["steerer"], 5, "no takeover")
        w.start("s1")
    shutil.rmtree(w.dir / "prod/servers/s4")
    w.numbers["s4"] = 40  # another machine
    w.join("s4", "a")  # exits 0
    until(lambda: members().get("s4") == w.address("s4"), 2, "the new s4 is no member")
    print("acknowledged, with the new s4:", sorted(members()))
    first.send_signal(signal.SIGCONT)
    code = first.wait()
    verdict(
        "s4" not in members(),
        f"the first command exits {code}; the members are then {sorted(members())}",
    )
