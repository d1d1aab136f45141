"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that knows of a
lead (docs/guarantees.md, "Assumptions").
Trigger: stamps lead the date by 200 s, as the wall clocks were set back, and the backup knows it.
It has missed no era, only 83 s of frames. Only one server has a backup, and the other two start
with empty disks. refuse_ms is 3, to shorten the waits. The control gives that one file to all
three."""
import signal
import sys
import time

from leading import H, S, backup_with_a_lead, judge_order, power_on, show_lead
from world import World

control = "control" in sys.argv
with World() as w:
    signal.alarm(220)
    backup = backup_with_a_lead(w)["s1"]
    time.sleep(83)  # past the saved horizon, and all that could be read after it
    w.power_off(*S, *H)
    for s in S:
        if s == "s1" or control:
            w.state(s).write_bytes(backup)
        else:
            w.state(s).unlink()
    power_on(w)
    show_lead(w, "backup restored, waited")
    judge_order(w)
