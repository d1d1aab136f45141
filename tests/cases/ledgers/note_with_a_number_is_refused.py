"""Right: `order` reads a sound CSV file (docs/ledgers.md, Input; G12, G13).
Trigger: the id is the first column and the stamp, and a properly quoted cell has several lines, of
which one is a number, as in indented JSON. In the control that JSON has no such line."""

import csv
import json
import sys
import tempfile

from local import cli, verdict

sizes = ["small", "large"] if "control" in sys.argv else [100, 200, 300, 400]
with tempfile.NamedTemporaryFile("w", suffix=".csv", newline="") as file:
    rows = csv.writer(file, lineterminator="\n")
    rows.writerow(["stamp_ns", "account", "desk", "payload"])
    for n in range(3):
        rows.writerow([1800000000000000000 + n, 7, "fx", json.dumps({"sizes": sizes}, indent=2)])
    file.flush()
    done = cli("order", file.name, "--stamp-field", "stamp_ns")
verdict(done.returncode != 0, f"exit {done.returncode}: {(done.stderr or done.stdout).strip()}")
