"""Right: after a suspend, a read is refused or covers it (B1).
Trigger: a machine with a real kernel sleeps for 150 ms, five times. Its battery-backed clock does
not tick meanwhile, as in most sleeps of under a second. In the control each lasts 2.5 s, and it
ticks."""

import json
import subprocess
import sys
import time

import emulated

LENGTH = 2.5 if "control" in sys.argv else 0.15


def wake(monitor) -> None:
    monitor.sendall(b'{"execute": "qmp_capabilities"}')
    for line in monitor.makefile():
        if json.loads(line).get("event") == "SUSPEND":
            time.sleep(LENGTH)
            monitor.sendall(b'{"execute": "system_wakeup"}')


class WithClockThatStandsStill(subprocess.Popen):
    def __init__(self, words, **options):
        if "qemu" in str(words[0]) and "control" not in sys.argv:
            words = [*words, "-rtc", "clock=vm"]
        super().__init__(words, **options)


subprocess.Popen = WithClockThatStandsStill
emulated.wake_from_suspends = wake
# Only the reader runs, as on a host whose servers are other machines that it has yet to hear.
said = emulated.play("""
for n in 1 3 5 7 9; do
  cluster; sleep 0.$n
  kill -STOP $agent $servers
  before=$(spanclock now --json | sed -n 's/.*"earliest_ns": *"*\\([0-9]*\\).*/\\1/p')
  echo mem >/sys/power/state || poweroff -f
  after=$(spanclock now --json | sed -n 's/.*"latest_ns": *"*\\([0-9]*\\).*/\\1/p')
  say "sleep $n" "$before ${after:-0}"
done
""")
moved = [round((after - before) / 1e6) if after else None for before, after in said.values()]
missed = [ms for ms in moved if ms is not None and ms < LENGTH * 1000]
print(f"{len(missed)} of {len(moved)} reads after a sleep of {LENGTH * 1000:.0f} ms are too early;"
      f" in ms, their upper edges were this far past the lower edge from before it: {moved}")
sys.exit(1 if missed else 0)
