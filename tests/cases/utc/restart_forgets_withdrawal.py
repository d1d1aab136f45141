"""Right: taking a reference off the list withdraws all that it said, so reads of UTC fail (U5).
Trigger: a host's agent is down while the only reference, which is 50 ms off, is taken off the
list. The servers, which all took part in that, are restarted one at a time before the agent is.
The control restarts no server."""

import sys
import time

import references
import sandbox

control = sys.argv[1:] == ["control"]
references.Truth.error = [50_000_000, 0, 0]
clock, processes = references.bring_up("iburst minpoll 0 maxpoll 0", references="s1")
time.sleep(2)
processes["agent"].terminate()
processes["agent"].wait()
if sandbox.sh("spanclock settings set --no-utc --config c/admin.toml").returncode != 0:
    print("could not set the scene: the list was not emptied")
    sys.exit(2)
time.sleep(2)
for name in () if control else ("s1", "s2", "s3"):
    processes[name].terminate()
    processes[name].wait()
    sandbox.server(name)
    time.sleep(3)
sandbox.agent()
time.sleep(4)
if sandbox.sh("spanclock health").returncode != 0:
    print("could not set the scene: the host is not healthy")
    sys.exit(2)
wrong, worst, refused = references.watch(clock, 5)
print(
    f"on a healthy host with no reference listed, reads of UTC were refused for {refused:.1f} s "
    f"of 5, and missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms"
)
sys.exit(1 if refused < 4.9 else 0)
