"""Right: a server with an emptied data folder catches up before it answers (C32), and hosts that
heard of a change take no time from strays (C36), so their reads keep order (C1).
Trigger: replaced servers ran as strays on old disks, and began an era by themselves. The operator
stops them, empties their data folders, and adds two again. Their notes still hold that era. Nobody
runs `recover`. In the control their machines reboot too."""
import shutil
import signal
import sys
import time

from world import MS, World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
OLD, NEW, HOSTS = ["s1", "s2", "s3"], ["s4", "s5", "s6"], ["h1", "h2", "h3"]
with World(relayed=True) as w:
    signal.alarm(200)
    w.software_clocks()
    # only to shorten the wait for an era from 18 minutes
    w.init(dict.fromkeys(OLD, "a"), "--refuse-ms", 5)
    w.start(*OLD)
    for name in HOSTS:
        w.host(name, "a")
    w.healthy()
    backups = {name: w.state(name).read_bytes() for name in OLD}
    for gone, come in zip(OLD, NEW):
        w.join(come, "a")
        time.sleep(1)
        until(lambda: w.admin("member", "remove", gone).returncode == 0, 10, "no removal")
        time.sleep(1)
        w.power_off(gone)
        w.state(gone).write_bytes(backups[gone])
        w.jump(gone, wall=-2000 * MS)  # cut off, they reach no NTP
    w.cut(OLD, [*NEW, *HOSTS, "outside"])
    logged = {name: (w.dir / f"{name}.log").stat().st_size for name in OLD}
    w.start(*OLD)
    until(
        lambda: any(" begins" in (w.dir / f"{n}.log").read_text()[logged[n] :] for n in OLD),
        120,
        "the strays began no era",
    )
    time.sleep(1)
    w.healthy()
    if disorder(w.reads)[0]:
        sys.exit(2)
    era = w.status()["era"]

    (w.power_off if control else w.kill)(*OLD)
    for name in OLD:
        shutil.rmtree(w.state(name).parent)
    w.cuts.clear()
    for name in OLD[:2]:
        w.start(name)
        words = ("member", "add", name, "--site", "a", "--address", w.address(name))
        until(lambda: w.admin(*words).returncode == 0, 10, "no addition")
    time.sleep(5)
    count, gap = disorder(w.reads)
    changed = w.status()["era"] != era
    verdict(
        count or changed,
        f"{count} of {len(w.reads)} reads are out of order, by up to {gap:.1f} ms; the cluster"
        f" {'took the era of the strays' if changed else 'kept its era'}",
    )
