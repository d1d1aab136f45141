"""Right: each reference is judged by itself, and one to a missing event is unproved, unless that
missing id looks like a list (docs/ledgers.md).
Trigger: an event follows "o1 paid", which is in the ledger as is "o1", and "o0 paid", of which no
part is. In the control two events each have one of those references."""

import json
import subprocess
import sys

from world import verdict

control = sys.argv[1:] == ["control"]
LAST = [("batch1", ["o0 paid"]), ("batch2", ["o1 paid"])]
chain = [("o1", []), ("o1 paid", ["o1"])] + (
    LAST if control else [("batch1", ["o0 paid", "o1 paid"])]
)
events = [
    {"id": name, "after": after, "earliest_ns": 10 * at, "latest_ns": 10 * at + 1}
    for at, (name, after) in enumerate(chain, 1)
]
done = subprocess.run(
    ["build/bin/spanclock", "order", "-", "--allow-unproved"],
    input="".join(json.dumps(event) + "\n" for event in events),
    text=True,
    capture_output=True,
)
verdict(done.returncode != 0, f"exit {done.returncode}: {done.stderr or done.stdout}")
