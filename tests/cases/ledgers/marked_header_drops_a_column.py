"""A ledger with `seq` is judged by it (G2), events of two timescales are unrelated (G7), and what
can't be read is refused (G13).
Trigger: the header's first name follows "# ", as numpy.savetxt writes it, or a name has a no-break
space beside it. That column is silently ignored. The control writes plain headers."""

import sys
import tempfile

from local import cli, verdict

control = sys.argv[1:] == ["control"]
T, S = 1_800_000_000_000_000_000, 10**9
findings = []
for column, values, right in (("seq", (2, 1), 1), ("timescale", ("c/1/site:a", "c/1/site:b"), 3)):
    for form in ("{}",) if control else ("# {}", "#{}", "{}\u00a0"):
        with tempfile.NamedTemporaryFile("w", suffix=".csv", encoding="utf-8") as file:
            print(f"{form.format(column)},earliest_ns,latest_ns", file=file)
            for n, value in enumerate(values):
                print(f"{value},{T + n * S},{T + n * S + 8_000_000}", file=file, flush=True)
            run = cli("order", file.name)
        if run.returncode not in (right, 2):  # a refusal will do
            findings.append(f"{form.format(column)!a}: exit {run.returncode}, not {right}")
verdict(findings, "; ".join(findings) or "each ledger was judged rightly, or refused")
