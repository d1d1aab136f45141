"""Right: a host that has heard of a change of members takes no time from strays (C36), remote reads
alike (C5, L31), so one handle's reads keep order (L1). Trigger: the replaced servers come back on
old disks behind a cut that then heals, and two threads read one remote handle that followed the
change. The second thread's read forgets all that the handle knew. `control`: one thread at a
time."""
import ctypes
import sys
import threading
import time

from world import LIB, MS, World, disorder, raw, until, verdict

control = sys.argv[1:] == ["control"]
with World(relayed=True) as w:
    old, new = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
    w.software_clocks()
    # only to shorten the wait for an era from 18 minutes
    w.init(dict.fromkeys(old, "a"), "--refuse-ms", 3)
    w.start(*old)
    w.host("h1", "a")
    w.healthy()
    backups = {name: w.state(name).read_bytes() for name in old}
    config, remote, reads, eras = w.dir / "prod/hosts/a/agent.toml", ctypes.c_void_p(), [], {}
    if LIB.spanclock_remote_open(bytes(config), ctypes.byref(remote), None, ctypes.c_uint64(0)):
        sys.exit(2)

    def read(count, pause=0.2):
        good = 0
        for _ in range(count):
            out, start = (ctypes.c_int64 * 6)(), raw()
            if LIB.spanclock_remote_read(remote, ctypes.c_int64(500 * MS), out) == 0:
                good += 1
                reads.append((start, raw(), out[0], out[1], "remote"))
                eras[out[3]] = eras.get(out[3], 0) + 1
            time.sleep(pause)
        return good

    for gone, come in zip(old, new):
        w.join(come, "a")
        read(5)
        if w.admin("member", "remove", gone).returncode:
            sys.exit(2)
        read(10)
        w.power_off(gone)
    # The operator updates the host's seeds, as the runbook says. The handle resolved them once.
    text = config.read_text()
    for gone, come in zip(old, new):
        text = text.replace(w.address(gone), w.address(come))
    config.write_text(text)
    w.signal(1, "h1")
    for name in old:
        w.state(name).write_bytes(backups[name])
        w.jump(name, wall=100_000 * MS)  # so that their era lies far from the cluster's
    read(5)
    w.cut(old, [*new, "h1", "outside"])
    w.start(*old)
    (w.dir / "prod/beside.toml").write_text(
        f'seeds = ["{w.real}.1:{w.port}"]\nkeys = "admin.keys"\n'
    )
    read(5)
    w.status(config="beside.toml")  # somebody on their side of the cut looks at them
    until(
        lambda: read(1, 1)
        and sum((w.dir / f"{name}.log").read_text().count(" begins") for name in old) > 1,
        50,
        "the old servers began no era",
    )
    read(10)
    before = disorder(reads)[0]
    w.cuts.clear()
    w.cut(old, [*new, "h1"])  # the program can reach them again
    if control:
        read(15, 0), read(15, 0)
    else:
        threads = [threading.Thread(target=read, args=(15, 0)) for _ in range(2)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
    count, gap = disorder(reads)
    verdict(
        count,
        (
            f"of {len(reads)} reads of one remote handle, {before} were out of order with one"
            f" thread, and {count} in the end, by up to {gap:.1f} ms; reads by era: {eras}"
        ),
    )
