"""Right: a site's stamps are bounded only by the logs of two of its servers (U11).
Trigger: `utc report` and `utc convert` get --scope, and one server's log. The control gives all."""

import sys
import time

import references
from sandbox import sh

references.bring_up("iburst minpoll 0 maxpoll 0")
time.sleep(5)
stamp = time.time_ns()
time.sleep(3)
control = sys.argv[1:] == ["control"]
logs = "--scope east --log c/servers" + ("" if control else "/s1")
codes = [
    sh(f"spanclock utc convert {logs} {stamp}").returncode,
    sh(
        f"spanclock utc report {logs} --limit-ms 500 --margin-ms 10 --from {stamp}"
        f" --to {stamp + 10**9}"
    ).returncode,
]
print(f"`utc convert` and `utc report` exit {codes}")
sys.exit(0 if codes == ([0, 0] if control else [1, 1]) else 1)
