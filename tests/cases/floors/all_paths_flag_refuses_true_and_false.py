"""Right: `settings set --floors-hold-on-all-paths` takes `true` and `false`, as its help says.
Trigger: plain use. The control writes 1 and 0."""

import sys

from net import Net, verdict

with Net([3], hosts=1, remote=False, burst=0) as net:
    net.up()
    words = ["1", "0"] if "control" in sys.argv else ["true", "false"]
    codes = [net.admin("settings", "set", "--floors-hold-on-all-paths", word) for word in words]
    verdict(any(codes), f"exit codes {codes}: {net.said[:80]}")
