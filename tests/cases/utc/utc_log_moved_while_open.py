"""docs/utc.md: each server logs its offset every second, and "move them to your archive"; only a
power cut loses up to 30 s.
Right: after `mv` of the logs to another file system, the archive and the server's folder together
lack no second, or the loss is counted. `control` moves them within one file system. Needs chronyd
($CHRONYD)."""

import json
import re
import sys
import time
import urllib.request

from references import S, bring_up
from sandbox import sh

clock, _ = bring_up()
assert (
    sh(
        "mkdir archive" + ("" if "control" in sys.argv else " && mount -t tmpfs none archive")
    ).returncode
    == 0
)
time.sleep(4)
assert sh("mv c/servers/*/data/utc/*.utc archive/").returncode == 0
time.sleep(36)
assert sh("mkdir later && cp c/servers/*/data/utc/*.utc later/").returncode == 0
report = json.loads(
    sh("spanclock utc report --log archive --log later --limit-ms 50 --margin-ms 10 --json").stdout
)
gap = max(((g["to_ns"] - g["from_ns"]) / S for g in report["gaps"]), default=0)
metrics = (
    urllib.request.build_opener(urllib.request.ProxyHandler({}))
    .open("http://127.0.0.1:7342/metrics")
    .read()
    .decode()
)
lost = float(re.search(r"(?m)^spanclock_server_utc_log_lost_total.* (\S+)$", metrics)[1])
told = "log of UTC" in open("s1.log").read()
print(
    f"the longest gap in all three servers' logs is {gap:.0f} s; s1 counts {lost:.0f} lost entries,"
    f" and logs {'it' if told else 'nothing'}"
)
sys.exit(gap > 0 and not lost)
