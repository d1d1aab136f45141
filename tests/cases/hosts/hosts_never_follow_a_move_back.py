"""Right: after every server has rebooted, three hosts give the time back within about 3 s (C40),
also to servers that are back at their old addresses (C33, C44), to which the hosts' seeds lead.
Trigger: the servers are moved to new addresses. Then the operator goes back to the originals,
and reboots them first, as the README advises. In the control the copies keep the addresses."""
import signal

from net import Net, sys, until, verdict

with Net([3], hosts=4, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.off(*w.servers)
    originals = {name: w.state(name).read_bytes() for name in w.servers}
    for name in w.servers:
        w.port[name] += 0 if "control" in sys.argv else 10
    w.reseed(w.servers)
    w.sig(signal.SIGHUP, *w.hosts)
    w.start(*w.servers)
    until(w.whole, 15, "the copies don't serve")
    until(lambda: max(map(w.width, w.hosts)) < 1, 15)
    if max(map(w.width, w.hosts)) > 1:
        print("could not set the scene: the hosts did not follow the move")
        sys.exit(2)
    w.off(*w.servers)
    for name in w.servers:
        w.port[name] = 7340
        w.disk(name, originals[name])
    w.reseed(w.servers)
    w.sig(signal.SIGHUP, *w.hosts)
    frames = len(w.events("frame_committed"))
    w.start(*w.servers)

    def steered():
        return len(w.events("frame_committed")) > frames + 5

    if until(steered, 15):
        verdict(False, "frames come again")
    said = w.cli("status").stdout.split("\nSITE")[0]
    code = w.admin("recover", "--trust-hosts", "--yes", t=8)
    verdict(
        True,
        f"no frame in 15 s, beside hosts of {w.widths()} ms. `recover --trust-hosts` exited {code},"
        f" and frames came: {bool(until(steered, 5))}. Status said:\n{said}",
    )
