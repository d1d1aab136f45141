"""Right: once the logs of UTC are moved, today's file begins again with its last 30 entries, and no
entry is lost (docs/utc.md, U10).
Trigger: they are moved to a folder on the same file system. Two seconds later that is copied to the
archive, and it is deleted once the upload has ended, 32 s later. In the control the move is to
another file system."""

import json
import os
import sys
import time

import references
from sandbox import sh

os.mkdir("staging")
if sys.argv[1:] == ["control"]:
    assert sh("mount -t tmpfs none staging").returncode == 0
references.bring_up("iburst minpoll 0 maxpoll 0")
time.sleep(4)
assert sh("mv c/servers/*/data/utc/* staging; sleep 2; cp -r staging archive").returncode == 0
time.sleep(32)
grew = sh("diff -rq staging archive").returncode != 0
sh("rm -r staging/*")
time.sleep(4)
assert sh("mkdir archive/later; mv c/servers/*/data/utc/* archive/later").returncode == 0
report = sh("spanclock utc report --json --log archive --limit-ms 50 --margin-ms 10")
gaps = json.loads(report.stdout.splitlines()[0])["gaps"]
print(f"the moved files {'grew' if grew else 'stayed as they were'}; the archive's gaps: {gaps}")
sys.exit(1 if gaps else 0)
