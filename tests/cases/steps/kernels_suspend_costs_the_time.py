"""Right: after a suspend that a real kernel has counted, reads are refused until the next sync, and
a server drops its time.
Trigger: the machine sleeps for 2.5 s, in which its counter and its witness stand still. In the
control it stays awake."""

import sys

from emulated import play

control = "control" in sys.argv
SLEEP = "echo mem >/sys/power/state || poweroff -f"
said = play(f"""
cluster
kill -STOP $agent $servers
{"" if control else SLEEP}
say reader "$(guest read)"
kill -CONT $agent; sleep 0.02; say agent "$(guest read)"
kill -CONT $s1; sleep 0.5; say server "$(grep -c suspended s1.log)"
""")
noticed = {who: bool(numbers[0]) for who, numbers in said.items()}
print(f"who has noticed a suspend: {noticed}")
sys.exit(0 if noticed == dict.fromkeys(["reader", "agent", "server"], not control) else 1)
