"""Right: NULL in CSV is a missing value, and the tables that mysql prints can be read.
Trigger: the cell has spaces around it, as every cell of such a table has."""
import subprocess
import sys

from world import verdict

control = sys.argv[1:] == ["control"]
NONE = "    " if control else "NULL"
LEDGER = f"""+----+-------+---------------------+---------------------+
| id | after | earliest_ns         | latest_ns           |
+----+-------+---------------------+---------------------+
| a  | {NONE}  | 1800000000000000000 | 1800000000000000001 |
| b  | a     | 1800000000000000005 | 1800000000000000006 |
+----+-------+---------------------+---------------------+
2 rows in set (0.00 sec)
"""
OPTIONS, RIGHT = [], (0,)
done = subprocess.run(
    ["build/bin/spanclock", "order", "-", *OPTIONS], input=LEDGER, text=True, capture_output=True
)
verdict(done.returncode not in RIGHT, f"exit {done.returncode}: {done.stdout}{done.stderr}")
