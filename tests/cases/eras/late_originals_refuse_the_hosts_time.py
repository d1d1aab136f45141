"""Right: the cluster comes back by itself while three hosts have kept the time (C37), also after
the runbook's way back from a move: "If you go back to the originals, start them where the hosts can
reach them". Trigger: copies of all servers run until the spans in the originals' notes are past
the refusal limit, which takes 12 minutes by default. Then the originals start again, beside four
narrow hosts. The control reboots the originals first."""
from time import sleep

from copies import move_to_copies
from net import Net, sys, until, verdict

with Net([3], hosts=4, refuse_ms=10, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.kill(*w.servers)
    originals = move_to_copies(w)
    w.start(*w.servers)
    sleep(32)
    if not w.whole() or max(map(w.width, w.hosts)) > 2:
        print("could not set the scene: the copies don't serve")
        sys.exit(2)
    w.kill(*w.servers)
    w.argv = originals
    if "control" in sys.argv:
        w.off(*w.servers)
    frames = len(w.events("frame_committed"))
    w.start(*w.servers)

    def steered():
        return len(w.events("frame_committed")) > frames + 5

    if until(steered, 8):
        verdict(False, "frames come again")
    said = w.cli("status").stdout
    code = w.admin("recover", "--trust-hosts", "--yes", t=8)
    helped = bool(until(steered, 5))
    verdict(
        True,
        f"no frame in 8 s. `recover --trust-hosts` exited {code}, and frames came: {helped}."
        f" Half-widths {[w.width(host) for host in w.hosts]}. Status said:\n{said}",
    )
