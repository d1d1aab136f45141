"""Right: a CSV file that is cut in its last cell is refused if that could change the verdict.
Trigger: the last column is latest_ns, it is the stamp, there is no earliest edge, and --pair asks.
"""
import subprocess
import sys

from world import verdict

control = sys.argv[1:] == ["control"]
WHOLE = "id,latest_ns\na,1800000000000000000\nb,1800000005000000000\n"
LEDGER = WHOLE if control else WHOLE[:-9]
OPTIONS, RIGHT = ["--stamp-field", "latest_ns", "--pair", "a", "b"], (0, 2)
done = subprocess.run(
    ["build/bin/spanclock", "order", "-", *OPTIONS], input=LEDGER, text=True, capture_output=True
)
verdict(done.returncode not in RIGHT, f"exit {done.returncode}: {done.stdout}{done.stderr}")
