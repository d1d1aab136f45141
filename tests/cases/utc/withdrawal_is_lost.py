"""Taking a reference off the list withdraws all that the references said, so hosts' reads of UTC
fail (U5).
Trigger: the only reference is 50 ms off. Its chronyd is stopped, the servers are restarted
together, and only then is it taken off the list. The control restarts no server."""

import sys
import time

from references import Truth, bring_up, watch
from sandbox import server, sh

control = sys.argv[1:] == ["control"]
Truth.error = [50_000_000, 0, 0]
clock, processes = bring_up("iburst minpoll 0 maxpoll 0", references="s1")
time.sleep(2)
processes["c1"].terminate()
time.sleep(1)
if not control:
    for name in "s1", "s2", "s3":
        processes[name].terminate()
        processes[name].wait()
    for name in "s1", "s2", "s3":
        server(name)
    time.sleep(3)
if sh("spanclock settings set --no-utc --config c/admin.toml").returncode != 0:
    print("could not set the scene: the list was not emptied")
    sys.exit(2)
time.sleep(5)
wrong, worst, refused = watch(clock, 10)
print(
    f"5 to 15 s after the list was emptied, reads of UTC were refused for {refused:.1f} s, and"
    f" missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms"
)
sys.exit(1 if refused < 9.9 else 0)
