"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that knows of a
lead (docs/guarantees.md, "Assumptions").
Trigger: stamps lead the date by 200 s, as the wall clocks were set back, and the backup knows it.
One later era is waited for. A host is cut off early in that era, and is back, too wide to read,
when the backup is restored. refuse_ms is 3, to shorten the waits. In the control that host reboots
with the others."""
import signal
import sys
import time

from leading import H, S, backup_with_a_lead, judge_order, power_on, show_lead
from world import World, until

control = "control" in sys.argv
with World() as w:
    signal.alarm(220)
    backup = backup_with_a_lead(w)
    w.power_off(*S, *H)
    power_on(w)
    w.host("away", "east")
    show_lead(w, "waited")
    until(lambda: w.now("away"), 5, "the third host doesn't read")
    # Its clocks run on, and are sound.
    w.signal(signal.SIGSTOP, "away")
    time.sleep(28)
    if w.now("away"):
        print("could not set the scene: the third host can still read")
        sys.exit(2)
    w.power_off(*S, *H)
    for s in S:
        w.state(s).write_bytes(backup[s])
    if control:
        w.power_off("away")
        w.host("away", "east")
    else:
        w.signal(signal.SIGCONT, "away")
    power_on(w)
    show_lead(w, "backup restored, waited")
    judge_order(w)
