"""O8, C31, B4: a command makes its change once. If it can't tell whether it did, and somebody else
has changed the roster since, it exits 3, and leaves that change alone. The steerer is paused and
cut off, and another takes over. `member remove c2` is saved there, but its machine loses those
servers before the answer. A second operator sees that c2 is gone, and adds it again. The former
steerer then wakes on the first command's side of the cut, which heals 4 s later. In the control, it
wakes only after that command has ended."""
import json
import re
import signal
import subprocess as sp
import sys
from time import sleep

from net import B, Net, until, verdict

control = "control" in sys.argv
with Net([2, 1, 2], hosts=[3, 0, 0], rtt_ms=80, remote=False, burst=1, unmask=False) as n:
    n.up()
    # The second operator has a folder of their own, and a way to the servers that is never cut.
    other = n.D / "other/admin.toml"
    other.parent.mkdir()
    seeds = "seeds = " + json.dumps([f"10.1.0.{n.ip[s]}:7340" for s in n.core])
    other.write_text(re.sub(r"seeds = \[[^]]*\]", seeds, (n.D / "c/admin.toml").read_text()))
    (n.D / "other/admin.keys").symlink_to(n.D / "c/admin.keys")

    def second(*words):
        argv = [B + "spanclock", *words, "--json", "--config", other]
        return sp.run(argv, capture_output=True, text=True)

    def members():
        return [m["name"] for m in json.loads(second("member", "list").stdout)["members"]]

    until(lambda: n.admin("steer", "transfer", "b1") == 0, 20, "b1 does not steer")
    sleep(1)
    n.sig(signal.SIGSTOP, "b1")
    rest = [s for s in n.core if s != "b1"]
    n.cut(["b1"], rest)
    until(lambda: n.status().get("steerer") not in (None, "b1"), 20, "no takeover")
    words = ["member", "remove", "c2", "--timeout", "60", "--config", n.D / "c/admin.toml"]
    first = sp.Popen([B + "spanclock", *words], stdout=sp.PIPE, stderr=sp.STDOUT, text=True)
    try:
        logs = [n.D / f"{s}.log" for s in rest]
        until(lambda: any("removing c2" in p.read_text() for p in logs), 20, "no removal")
        n.cut(["admin"], rest)
        until(lambda: "c2" not in members(), 10, "the removal was not saved")
        add = second("member", "add", "c2", "--no-files", "--site", "c", "--address", n.addr("c2"))
        until(lambda: add.returncode == 0 and "c2" in members(), 5, "c2 was not added")
        until(lambda: first.poll() is None, 1, "the first command got its answer")
        if not control:
            n.sig(signal.SIGCONT, "b1")
        sleep(4)
        n.heal()
        said = first.communicate()[0]
    finally:
        first.kill()
    n.sig(signal.SIGCONT, "b1")
    sleep(1)
    left = members()
    verdict(
        "c2" not in left,
        f"c2 was removed, and added again with exit 0. The one `member remove` then exited "
        f"{first.returncode} ({said.strip()}), and the members are {left}",
    )
