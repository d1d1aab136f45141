"""Right: a reference to an event that is not in the ledger is unproved, which --allow-unproved
accepts (docs/ledgers.md).
Trigger: a day's ledger begins in the middle of a chain, and its ids have a space or a bar in them,
as "order 17" or "east|17" do. In the control they have a hyphen."""
import json
import subprocess
import sys

from world import verdict

refused = []
for mark in ["-"] if sys.argv[1:] == ["control"] else [" ", "|"]:
    events = [
        {"id": f"order{mark}{n}", "after": [f"order{mark}{n - 1}"]}
        | {"earliest_ns": 10 * n, "latest_ns": 10 * n + 1}
        for n in (17, 18, 19)
    ]
    done = subprocess.run(
        ["build/bin/spanclock", "order", "-", "--allow-unproved"],
        input="".join(json.dumps(event) + "\n" for event in events),
        text=True,
        capture_output=True,
    )
    if done.returncode != 0:
        refused.append(f"{events[0]['id']}: exit {done.returncode}, {done.stderr}")
verdict(bool(refused), "".join(refused) or "accepted")
