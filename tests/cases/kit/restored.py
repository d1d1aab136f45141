"""A cluster is restored from a backup that is two hours old, with its servers' wall clocks an hour
slow. The operator's clock is right. A refuse_ms of 3 shortens a wait of 18 minutes to 13 s."""

import ctypes
import signal
import time

from world import LIB, World, disorder, raw, until, verdict

HOUR = 3600 * 10**9


def play(servers, hosts, slow_hosts=(), flags=("--refuse-ms", 3), then=lambda w: None, seconds=40):
    """`servers` and `hosts` map names to sites. All hosts are in one site."""
    site_reads, S, H = [], list(servers), list(hosts)
    with World() as w:

        def power_on():
            w.start(*S)
            for h in H:
                w.host(h, hosts[h])
            until(lambda: w.status().get("steerer"), 20, "no steerer")

        def read_site(h):
            handle, span, began = ctypes.c_void_p(), (ctypes.c_int64 * 2)(), raw()
            if LIB.spanclock_open_scope(bytes(w.shm / f"{h}.page"), b"site", ctypes.byref(handle)):
                return False
            if good := LIB.spanclock_now(handle, span) == 0:
                site_reads.append((began, raw(), *span, h))
            LIB.spanclock_close(handle)
            return good

        signal.alarm(seconds + 100)
        w.software_clocks()
        w.init(servers, *flags)
        for name in S + H:
            w.jump(name, wall=-2 * HOUR)
        power_on()
        w.healthy()
        until(lambda: all(map(read_site, H)), 10, "no time in the site's scope")
        backup = {s: w.state(s).read_bytes() for s in S}
        w.signal(signal.SIGSTOP, *S, *H)
        handles, w.handles = w.handles, {}
        time.sleep(0.05)
        for name in S + H:  # two hours pass, after which all clocks agree with the operator's
            w.jump(name, counters=2 * HOUR, wall=2 * HOUR)
        w.signal(signal.SIGCONT, *S, *H)
        w.handles = handles
        until(lambda: all(map(w.now, H)) and all(map(read_site, H)), 40, "no reads two hours later")
        time.sleep(1)
        w.power_off(*S, *H)
        for s in S:
            w.state(s).write_bytes(backup[s])
        for name in [*S, *slow_hosts]:
            w.jump(name, wall=-HOUR)
        began = time.monotonic()
        power_on()
        then(w)
        read = until(lambda: any(w.now(h) or read_site(h) for h in H), seconds)
        after = time.monotonic() - began
        time.sleep(1)
        list(map(read_site, H))
        (n, worst), (m, worst_site) = disorder(w.reads), disorder(site_reads)
        verdict(
            n or m,
            f"after {after:.0f} s the hosts {'read' if read else 'refuse'}; stamps went back by"
            f" {worst / 1000:.1f} s in the cluster's scope,"
            f" and {worst_site / 1000:.1f} s in the site's",
        )


def recover(w):
    done = w.admin("recover", "--yes", "--no-host-survived", "--timeout", 10)
    print(f"recover exits {done.returncode}:", done.stdout[-240:].strip())
