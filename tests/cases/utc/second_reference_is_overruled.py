"""With two references their outer edges count, so either may be wrong and UTC is still contained
(U4, docs/utc.md).
Trigger: s1, whose source is 50 ms off, is the only reference, and the operator adds the sound s2 to
the list.
The control lists the same two from the start."""

import json
import sys
import time

from references import Truth, bring_up, miss, watch
from sandbox import now, sh

control = sys.argv[1:] == ["control"]
Truth.error = [50_000_000, 0, 0]
clock, _ = bring_up("iburst minpoll 0 maxpoll 0", references="s1,s2" if control else "s1")
time.sleep(2)
if sh("spanclock settings set --utc-references s1,s2 --config c/admin.toml").returncode != 0:
    print("could not set the scene: the list was not taken")
    sys.exit(2)
time.sleep(8)  # well past the 4 s that U1 allows

before, (error, earliest, latest), after = Truth.now(), now(clock), Truth.now()
wrong, worst, refused = watch(clock, 15)
converted = sh(f"spanclock utc convert --json --log c/servers {earliest},{latest}")
logged = json.loads(converted.stdout.splitlines()[0])
log_miss = (
    max(logged["earliest_ns"] - after, before - logged["latest_ns"], 0) / 1e6
    if converted.returncode == 0
    else 0
)
print(sh("spanclock status --config c/admin.toml | grep -A3 'UTC REFERENCE'").stdout)
print(
    f"8 to 23 s after s1,s2 were listed: reads missed UTC for {wrong:.1f} of 15 s, by up to"
    f" {worst:.1f} ms (half-width {miss.half_width:.1f} ms); `utc convert` missed it by"
    f" {log_miss:.1f} ms"
)
sys.exit(1 if wrong or log_miss else 0)
