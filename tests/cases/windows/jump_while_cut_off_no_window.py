"""Right: `order --doubtful` proves no false order from a jump that drift has hidden (C28, G9), and
still proves what the jump can't explain.
Trigger: a host's clocks jump 3 ms, many round trips, as it is cut off for 25 s. That is too little
for a window. In the control the cut lasts 2 s, and there is one."""

import json
import subprocess
import sys
from time import sleep

from net import MS, B, Net, raw, until, verdict

BEFORE = 0

with Net([3], hosts=2, remote=False, burst=0, drift=0.1) as w:

    def stamp(name: str, host: str) -> dict[str, str | int]:
        earliest, latest = until(lambda: w.now(host), 10, "no span")
        return {"id": name, "host": host, "earliest_ns": earliest, "latest_ns": latest}

    def spanclock(*words: object) -> subprocess.CompletedProcess[str]:
        command = [B + "spanclock", *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def proved(first: object, second: object) -> bool:
        files = w.D / "ledger", "--doubtful", w.D / "lists"
        done = spanclock("order", *files, "--pair", first, second)
        assert done.returncode != 2, done.stderr
        return done.returncode == BEFORE

    w.up()
    w.finish()
    w.cut(["ha2"])
    w.jump("ha2", 3 * MS, 3 * MS, 3 * MS)
    began = raw()
    pairs = []
    while raw() - began < (2 if "control" in sys.argv else 25) * 10**9:
        first, second = stamp(f"a{raw()}", "ha2"), stamp(f"b{raw()}", "ha1")
        if int(second["latest_ns"]) < int(first["earliest_ns"]):
            pairs.append((first, second))
        sleep(0.2)
    until(lambda: pairs, 0.01, "no read was out of order")
    w.heal()
    until(lambda: w.width("ha2") < 0.5, 10, "no sync")
    last = stamp("last", "ha1")
    events = [event for pair in pairs for event in pair] + [last]
    (w.D / "ledger").write_text("".join(json.dumps(event) + "\n" for event in events))
    lists = "".join(
        spanclock("doubtful", "--host", host, "--page", w.M / f"{host}.page").stdout
        for host in ("ha1", "ha2")
    )
    (w.D / "lists").write_text(lists)
    print(lists, end="")
    false = sum(proved(second["id"], first["id"]) for first, second in pairs)
    true = "control" in sys.argv or proved(pairs[0][0]["id"], "last")
    verdict(
        false or not true,
        f"of {len(pairs)} pairs that were out of order, {false} are proved so; an event from 25 s"
        f" later is {'proved' if true else 'not proved'} to follow",
    )
