"""Right: once faults end, each scope returns by itself, but for the waits that the manual lists
(C37, spec/scopes.md "What it costs"), and the runbook's steps for replacing a server work (O15).
Trigger: one of a site's two servers dies. The operator removes it and then
adds its replacement, in the runbook's order, within seconds. The other server and four hosts had
the site's time all along.
`control` adds the replacement first."""
from time import sleep

from net import Net, sys, until, verdict

with Net([2, 3], hosts=[4, 0], spares={"a3": "a"}, burst=1, remote=False) as w:
    w.up()
    until(lambda: w.widths("site")["a"] < 1, 10, "no narrow site")
    w.kill("a2")
    w.start("a3")
    for verb, name in [("remove", "a2"), ("add", "a3")][:: -1 if "control" in sys.argv else 1]:
        sleep(2)
        if w.member(verb, name, t=10):
            print("could not set the scene:", w.said)
            sys.exit(2)
    back = until(lambda: all(w.now(h, "site") for h in w.hosts) and not w.status()["waits"], 25)
    waits = [(x["why"], round((x["left_ns"] or 0) / 1e9)) for x in w.status()["waits"]]
    verdict(
        not back, f"the site's scope: {w.widths('site')['a']} ms; waits, with seconds left: {waits}"
    )
