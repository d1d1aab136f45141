"""Right: `status --check` fails unless all hosts are under the expected half-width in each scope,
and `hosts` lists one that isn't (O7, O22, O44).
Trigger: two sites, with the cluster's scope expected at 63 ms as docs/configuration.md shows,
and sites at the default of 5. One host is cut off from its own site's servers. Its agent runs,
and gets cluster time from the other site, while its site's scope widens. `control` leaves the
setting out."""

from net import Net, sys, until
from wide_host import judge_checks

FLAGS = [] if "control" in sys.argv else ["--expected-half-width", "cluster,63"]
with Net([3, 3], hosts=2, flags=FLAGS, burst=1, remote=False) as w:
    w.up()
    until(lambda: w.admin("status", "--check") == 0, 20, "the check never passed")
    w.cut(["ha1"], ["a1", "a2", "a3"])
    judge_checks(w, 45, expected_ms=5, wide_ms=5.5, since="into the cut")
