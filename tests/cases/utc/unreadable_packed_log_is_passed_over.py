"""Right: `utc report` passes over no file that may hold a log (U13, docs/utc.md).
Trigger: a compressed log in the archive, `january.gz`, is closed to the auditor, as when root
packed it under umask 077. In the control the auditor may read it."""

import sys
import time

import references
from sandbox import sh

references.bring_up("iburst minpoll 0 maxpoll 0")
time.sleep(5)
packed = sh(
    "mkdir archive && cp c/servers/s1/data/utc/* archive && "
    "cat c/servers/s2/data/utc/* | gzip > archive/january.gz && "
    f"chmod {444 if sys.argv[1:] == ['control'] else 0} archive/january.gz"
)
assert packed.returncode == 0
report = sh(
    "setpriv --bounding-set=-all --inh-caps=-all "
    "spanclock utc report --log archive --limit-ms 50 --margin-ms 10"
)
named = "january.gz" in report.stdout
print(f"`utc report` exits {report.returncode}, and {'names' if named else 'ignores'} the file")
sys.exit(0 if named else 1)
