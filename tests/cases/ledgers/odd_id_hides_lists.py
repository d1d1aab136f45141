"""Right: a contradicted ledger is called so, or refused, also under --allow-unproved (G10, G13).
Trigger: `after` holds a list in a form that is not read, and one event's id has a separator in it.
In the control no id has."""

import json
import subprocess
import sys

from world import verdict

control = sys.argv[1:] == ["control"]
passed = []
for odd, cell in (
    ("opening balance", "{login,order}"),
    ("opening balance", "login order"),
    ("opening balance", "yesterday order"),
    ("Smith, J", "login, order"),
    ("east|17", "login|order"),
):
    # "fill" claims to follow "order", but came before it.
    events = [
        {"id": name, "after": after, "earliest_ns": 10 * at, "latest_ns": 10 * at + 1}
        for name, after, at in (
            ("opening" if control else odd, [], 1),
            ("login", [], 2),
            ("order", "login", 4),
            ("fill", cell, 3),
        )
    ]
    done = subprocess.run(
        ["build/bin/spanclock", "order", "-", "--allow-unproved"],
        input="".join(json.dumps(event) + "\n" for event in events),
        text=True,
        capture_output=True,
    )
    if done.returncode != 1 and "looks like a list" not in done.stderr:
        passed.append(f"{cell!r} beside {odd!r}: exit {done.returncode}")
verdict(bool(passed), "; ".join(passed) or "each was refused")
