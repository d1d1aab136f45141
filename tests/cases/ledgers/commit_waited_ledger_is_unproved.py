"""docs/ledgers.md: "A record that holds an id and its span ... proves both the serial and the real
order. Check it with and without `--stamp-field`." Trigger: no fault; hosts of two sites take turns,
each starting once the last one's commit wait has ended. The control pauses 20 ms between turns.
Passes once the ledger is proved, or the manual no longer says so."""

import ctypes
import json
import random
import sys
import time
from pathlib import Path

from world import LIB, World, verdict

control = sys.argv[1:] == ["control"]
with World(relayed=True) as w:
    near, far = ["a1", "a2", "a3"], ["b1", "b2", "b3"]
    w.init({**dict.fromkeys(near, "nj"), **dict.fromkeys(far, "chi")})
    for a in near + ["ha"]:
        for b in far + ["hb"]:
            w.delays[w.number(a), w.number(b)] = w.delays[w.number(b), w.number(a)] = 7
    w.start(*near, *far)
    w.host("ha", "nj"), w.host("hb", "chi")
    w.healthy()
    time.sleep(2)
    events, id, span = [], (ctypes.c_int64 * 2)(), (ctypes.c_int64 * 2)()
    for seq in range(400 if control else 1500):
        clock = w.handles[random.choice(("ha", "hb"))]
        if LIB.spanclock_next_id_span(clock, id, span) or LIB.spanclock_wait_past(
            clock, ctypes.c_int64(id[0]), ctypes.c_int64(10**9)
        ):
            sys.exit(2)
        events.append({"seq": seq, "stamp": id[0], "earliest_ns": span[0], "latest_ns": span[1]})
        if control:
            time.sleep(0.02)
    (w.dir / "ledger.jsonl").write_text("".join(json.dumps(event) + "\n" for event in events))
    serial, real = (
        json.loads(w.cli("order", w.dir / "ledger.jsonl", "--json", *flags).stdout)
        for flags in (["--stamp-field", "stamp"], [])
    )
said = "proves both the serial and the real order" in " ".join(
    Path("docs/ledgers.md").read_text().split()
)
verdict(
    said and real["verdict"] != "proved",
    (
        f"serial order {serial['verdict']}; real order {real['verdict']}, with"
        f" {real['unproved']} of {len(events) - 1} claims unproved"
    ),
)
