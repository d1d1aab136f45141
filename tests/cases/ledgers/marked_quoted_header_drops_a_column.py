"""Right: a name matches with a # in front, so a contradicted ledger is never called proved.
Trigger: the header is commented out, and its names are in quotes."""
import subprocess
import sys

from world import verdict

control = sys.argv[1:] == ["control"]
MARK = "" if control else "# "
LEDGER = MARK + '"seq","earliest_ns","latest_ns"\n2,1,2\n1,5,6\n'
OPTIONS, RIGHT = [], (1, 2)
done = subprocess.run(
    ["build/bin/spanclock", "order", "-", *OPTIONS], input=LEDGER, text=True, capture_output=True
)
verdict(done.returncode not in RIGHT, f"exit {done.returncode}: {done.stdout}{done.stderr}")
