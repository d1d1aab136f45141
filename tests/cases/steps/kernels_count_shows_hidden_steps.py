"""Right: an agent or a server drops its time if two steps came between two of its looks, whatever
their sum, and however soon after an earlier step. One step that it was a little late for costs
nothing.
Trigger: on a real kernel, the daemon is stopped for just as long as the steps take. The control
has only the single step."""

import sys

from emulated import play

BACK = "-1000000"
# What the daemon sees, what it misses, and whether it must drop its time.
FORMS = [("w0", BACK, False), (f"{BACK} w450", f"0 {BACK}", False)]
if "control" not in sys.argv:
    FORMS += [
        ("w0", "50000000 -50000000", True),
        (f"{BACK} w1", "50000000 -80000000", True),  # before the daemon has replaced its alarm
        (f"{BACK} w450 0", "50000000 -50000000", True),
    ]

# The servers answer nobody while they are stopped, so an agent that drops its time stays without.
said = play("\n".join(f"""
cluster
guest step {seen}; kill -STOP $agent $servers; guest step {missed}
kill -CONT $agent; sleep 0.02; read=$(guest read)
kill -CONT $s1; sleep 0.5
say {n} "$read $(grep -c 'may hide a freeze' s1.log)"
""" for n, (seen, missed, _) in enumerate(FORMS)))
wrong = []
for n, (seen, missed, drops) in enumerate(FORMS):
    error, _, server_drops = said[str(n)]
    if bool(error) != drops or bool(server_drops) != drops:
        wrong.append(f"{seen}, then {missed}")
print(f"the agent or the server is wrong after {wrong}")
sys.exit(1 if wrong else 0)
