"""`after` may hold several ids "as a JSON array" (G10), `mysql` and `psql` output is read (G11),
and what can't be read is refused (G13). Trigger: a CSV whose `after` cells are arrays, as a jsonb
or text[] column exports, or mysql's NULL. Each cell is taken for one unknown id. The control writes
the same ledgers with `;` and empty cells."""

import csv
import subprocess
import sys
import tempfile

control = sys.argv[1:] == ["control"]
T = 1_800_000_000_000_000_000
# "fill" claims to follow "order", but came a second before it.
WRONG = [("login", [], 0), ("order", ["login"], 2), ("fill", ["login", "order"], 1)]
RIGHT = [("login", [], 0), ("order", ["login"], 1), ("fill", ["order"], 2)]
CASES = [
    (
        "JSON arrays",
        WRONG,
        ",",
        lambda ids: "[" + ", ".join(f'"{i}"' for i in ids) + "]",
        ["--allow-unproved"],
        1,
    ),
    ("psql's text[]", WRONG, ",", lambda ids: "{" + ",".join(ids) + "}", ["--allow-unproved"], 1),
    ("mysql's NULL", RIGHT, "\t", lambda ids: ";".join(ids) or "NULL", [], 0),
]
findings = []
for name, events, separator, cell, flags, right in CASES:
    with tempfile.NamedTemporaryFile("w", suffix=".csv", newline="") as file:
        rows = csv.writer(file, delimiter=separator)
        rows.writerow(["id", "after", "earliest_ns", "latest_ns"])
        for id, after, second in events:
            rows.writerow(
                [
                    id,
                    ";".join(after) if control else cell(after),
                    T + second * 10**9,
                    T + second * 10**9 + 8 * 10**6,
                ]
            )
        file.flush()
        run = subprocess.run(
            ["build/bin/spanclock", "order", file.name, *flags], capture_output=True, text=True
        )
    print(f"{name}:\n{run.stdout}{run.stderr}")
    if run.returncode not in (right, 2):  # a refusal will do
        findings.append(
            f"{name}: exit {run.returncode} for a {'contradicted' if right else 'proved'} ledger"
        )
print("; ".join(findings) or "each ledger was judged rightly, or refused")
sys.exit(1 if findings else 0)
