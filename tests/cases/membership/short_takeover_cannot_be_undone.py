"""Right: a setting within its range is refused or survivable; once faults end the cluster returns
by itself (C37, O9, O17).
Trigger: `settings set --takeover-ms 20` on three sites that are 100 ms apart, and then one restart
of the steerer.
The control sets 100."""

import sys
import time

from world import World, until, verdict

with World(relayed=True) as w:
    sites = {"s1": "a", "s2": "a", "s3": "b", "s4": "b", "s5": "c", "s6": "c"}
    w.init(sites)
    w.delays = {
        (w.number(a), w.number(b)): 50 for a in sites for b in sites if sites[a] != sites[b]
    }
    w.start(*sites)
    until(lambda: w.status().get("steerer"), 10, "no steerer")
    done = w.admin("settings", "set", "--takeover-ms", 100 if sys.argv[1:] == ["control"] else 20)
    if done.returncode in (1, 2):
        verdict(False, "the setting is refused")
    time.sleep(2)
    steerer = until(lambda: w.status()["steerer"], 5, "no steerer after the change")
    w.kill(steerer)
    time.sleep(0.5)
    w.start(steerer)
    time.sleep(5)
    undo = w.admin("settings", "set", "--takeover-ms", 250).returncode
    recover = w.admin("recover", "--yes").returncode
    status = w.status()
    verdict(
        not status["steerer"],
        (
            f"the change exits {done.returncode}; after the restart {status['answered']} of 6"
            f" answer, the steerer is {status['steerer']}, undoing it exits {undo}, and recover"
            f" exits {recover}"
        ),
    )
