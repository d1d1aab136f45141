"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that missed one era
that an operator's word began (docs/guarantees.md).
Trigger: after the backup, takeover_ms is raised to 5000, which lengthens the holds of the missed
era. refuse_ms is 3, to shorten the waits. The control leaves takeover_ms alone."""
import sys

from leading import H, S, judge_order, power_on, show_lead
from world import World, until

AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
with World() as w:

    def word():
        said = w.admin("recover", *AT_ONCE)
        return said.returncode == 0

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on(w)
    show_lead(w, "founded", 70)
    backup = {s: w.state(s).read_bytes() for s in S}
    if "control" not in sys.argv and w.admin("settings", "set", "--takeover-ms", 5000).returncode:
        print("could not set the scene: takeover_ms")
        sys.exit(2)
    for disks in ({}, backup):
        w.power_off(*S, *H)
        for s in disks:
            w.state(s).write_bytes(disks[s])
        if disks:  # that file would show the missed era, and the word would be refused
            (w.dir / "prod/admin.toml.seen").unlink()
        power_on(w)
        until(lambda: w.status().get("steerer"), 40, "no steerer")
        until(word, 40, "recover fails")
        show_lead(w, "backup restored" if disks else "--no-host-survived", 70)
    judge_order(w)
