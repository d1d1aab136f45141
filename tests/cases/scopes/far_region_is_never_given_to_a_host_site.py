"""Right: once a host has for 3 s reached two working servers of its region, every read in the
region succeeds, within the expected half-width (C7, O44).
Trigger: no fault. A site of hosts is in a region with site a, 26 ms away. Site b, outside the
region, is 10 ms away. The operator expects 25 ms in both scopes, which a can give. But hosts
prefer their region only by a fixed 5 ms, so they stay with b, and never have a span in the
region. `control` puts b 20 ms away."""
from time import sleep

from net import Net, sys, verdict

flags = ["--region", "r1,a,c"]
flags += [word for s in ("cluster", "r1") for word in ("--expected-half-width", f"{s},25")]
with Net([2, 3, 0], hosts=[0, 0, 4], burst=1, remote=False, flags=flags) as w:
    for pair, ms in (("ab", 16), ("ac", 26), ("bc", 20 if "control" in sys.argv else 10)):
        w.delay[pair[0], pair[1]] = w.delay[pair[1], pair[0]] = 500 * ms
    w.heal()
    w.up()
    w.off(*w.hosts)  # so that they start beside a running cluster
    w.start(*w.hosts)
    sleep(20)
    region = [w.width(h, "r1") for h in w.hosts]
    print(w.why(w.hosts[0], "r1").splitlines()[0])
    verdict(
        False,
        f"20 s after their start: cluster {w.widths()['c']} ms; r1 {region}",
        late=max(region) > 25,
    )
