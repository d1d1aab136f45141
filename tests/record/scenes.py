"""scenes.py NAME: one promise that random faults seldom reach, played under the recorder. With no
name, it lists them. Exit 1 if it is broken."""
import contextlib
import json
import os
import random
import re
import shutil
import signal
import sys
import threading
import time
from time import sleep

from net import MS, Net, raw, until, verdict

clock = time.monotonic
bad = []
said = []


def expect(ok, *what):
    said.append(("ok " if ok else "BROKEN ") + " ".join(map(str, what)))
    ok or bad.append(what[0])
    return ok


def timed(test, limit=20):
    t = clock()
    return round(clock() - t, 2) if until(test, limit) else float("inf")


def framed(w):
    since = raw()
    return lambda: (sleep(0.1), any(e["raw_ns"] > since for e in w.events("frame_committed")))[1]


def worst(w, scopes=("cluster", "site"), hosts=None):
    return max(w.width(h, k) for h in hosts or w.hosts for k in scopes)


def back(w, what, limit=3.1, under=5, **k):
    t = timed(lambda: worst(w, **k) < under)
    expect(t <= limit, what, f"under {under} ms after {t} s") or print(w.cli("status").stdout)


def names(w):
    return sorted(m["name"] for m in w.status()["members"])


def why(w):
    return [x["why"][:70] for x in w.status().get("waits", [])]


@contextlib.contextmanager
def cluster(*a, wrong=False, **k):
    with Net(*a, **{"burst": 10, "seed": os.getpid(), "unmask": False, **k}) as w:
        w.up()
        yield w
        r = w.finish()
        expect(
            wrong or not any(r[k] for k in ("order", "commit_wait", "overwide", "too_slow", "ids")),
            "B1",
            {k: v for k, v in r.items() if v},
        )


def c34_only_a_removed_server_is_left():
    with cluster([3], spares={f"x{i}": "a" for i in range(1, 7)}) as w:
        w.cut(["ha1"])
        w.sig(signal.SIGSTOP, "ha2")
        for old, new in zip("a1 a2 a3 x1 x2 x3".split(), "x1 x2 x3 x4 x5 x6".split()):
            w.seeds = names(w)
            w.configure(new)
            w.start(new)
            expect(not w.member("add", new) and not w.member("remove", old), "O8", old, new)
            sleep(2.5)
            if old != "a1":
                w.kill(old)
        w.heal()
        w.sig(signal.SIGCONT, "ha2")
        back(w, "C34", under=1)
        w.kill("ha3")
        w.start("ha3")
        sleep(4)
        back(w, "C34 restarted agent", under=1)


def c39_seven_eighths():
    with cluster([4, 4]) as w:
        w.off(*w.core)
        w.start(*w.core[:6])
        f = framed(w)
        sleep(4)
        expect(not f(), "C39", "six of eight wait:", why(w))
        w.start(w.core[6])
        t = timed(framed(w))
        expect(t < 3, "C39", "seven of eight go on after", t)


def c43_half():
    with cluster([2, 2]) as w:
        w.off("b1", "b2")
        sleep(18)
        a = clock()
        rc = w.admin("recover", "--yes", t=15)
        expect(rc == 0, "C43", f"recover {rc} in {clock() - a:.1f} s", names(w))
        back(w, "C43", scopes=["cluster"], under=3)
        back(w, "C43 site", hosts=["ha1"], under=1)


def c43_fewer():
    with cluster([2, 3]) as w:
        w.off("b1", "b2", "b3")
        sleep(16)
        rc = w.admin("recover", "--yes", t=15)
        expect(rc == 0, "C43", rc, names(w))
        sleep(3)
        x = w.width("ha1")
        sleep(20)
        expect(
            x - w.width("ha1") > 1,
            "C38",
            "falls from",
            x,
            "to",
            w.width("ha1"),
            w.status()["warnings"][:1],
        )


def c44_init():
    with Net([3, 2], burst=10, unmask=False) as w:
        first = {n: w.state(n).read_bytes() for n in w.core}
        w.up()
        sleep(3)
        for change in (0, 1):
            change and w.admin("settings", "set", "--poll-ms=150")
            sleep(1)
            w.off(*w.core)
            [w.disk(n, first[n]) for n in w.core]
            w.start(*w.core)
            f = framed(w)
            if change:
                sleep(4)
                expect(not f(), "C39", why(w))
                expect(w.admin("recover", "--yes", t=15) == 0, "C44", "recover")
            t = timed(f)
            sleep(3)
            expect(t < 3.5 and worst(w) < 130, "C44", t, w.widths(), w.widths("site"))
        r = w.finish()
        expect(not r["order"] and not r["commit_wait"], "B1", r["reads"])


def c36_two_histories():
    with cluster([3, 2], wrong=True) as w:
        w.cut(w.insite("b") + ["admin"])
        sleep(2)
        rc = w.admin("recover", "--yes", t=15)
        expect(rc == 0, "false word taken across a whole cut", names(w))
        sleep(3)
        w.heal()
        sleep(3.2)
        st = w.status()
        expect(
            st["steerer"] in ("b1", "b2") and names(w) == ["b1", "b2"],
            "C36",
            st["steerer"],
            names(w),
        )
        n = len([e for e in w.events("frame_committed") if e["server"][0] == "a"])
        sleep(2)
        expect(
            n == len([e for e in w.events("frame_committed") if e["server"][0] == "a"]),
            "C36",
            "the loser stopped",
            w.widths(),
        )
        for n in ("a1", "a2", "a3"):
            expect(w.member("add", n) == 0, "O8", n)
        sleep(4)
        expect(w.whole() and worst(w) < 250, "C36", w.widths(), w.widths("site"))


def o11_true_majority_is_heard():
    with cluster([3, 2]) as w:
        w.cut(["b1", "b2", "admin"], ["a1", "a2", "a3"])
        w.link(["admin"], ["b1", "b2"], 2, 0)
        sleep(2)
        rc = w.admin("recover", "--yes", t=15)
        expect(rc == 1, "O11", rc, w.said[-160:])
        w.heal()
        back(w, "C7")


def c35_majority_cannot_save():
    with cluster([3]) as w:
        for n in ("a1", "a2"):
            d = w.state(n).parent
            d.rename(d.with_name("away"))
            d.write_text("")
        sleep(8)
        f = framed(w)
        sleep(1)
        expect(not f(), "C35", why(w))
        expect(w.admin("settings", "set", "--poll-ms=150", t=2) == 3, "O8", "no acknowledgement")
        sleep(8)
        for n in ("a1", "a2"):
            d = w.state(n).parent
            d.unlink()
            d.with_name("away").rename(d)
        back(w, "C7")


def c21_lone_server():
    with cluster([2, 1, 1, 1]) as w:
        w.kill("a2")
        sleep(16)
        expect(min(map(w.width, w.hosts)) > 5, "C21", w.widths(), why(w))
        expect(w.admin("status", "--check", "--servers-only") == 4, "O7", "fails")
        expect(w.member("remove", "a2") in (1, 2), "O8", w.said[-90:])
        w.start("a2")
        back(w, "C38", scopes=["cluster"])


def o8_answers():
    with cluster([3], spares={"x1": "a"}) as w:
        w.kill("a3")
        expect(
            w.member("add", "x1", t=2) == 3 and "x1" not in names(w),
            "O8",
            "no running majority: waits",
        )
        expect(w.admin("member", "remove", "nobody") in (1, 2), "O8", "unknown name")
        expect(
            w.admin("member", "remove", "a3") == 0 == w.admin("member", "remove", "a3"),
            "O8",
            "former member",
        )
        w.kill("a1", "a2")
        r = w.cli("status", "--json", t=1)
        expect(
            r.returncode == 3 and json.loads(r.stdout)["steerer"] is None and "error" in r.stdout,
            "O6",
            "no answer",
        )


def o7_check():
    with cluster([3, 2]) as w:
        sleep(3)
        expect(w.admin("status", "--check") == 0, "O7", "healthy")
        w.cut(["hb1"])
        missed = 0
        while w.width("hb1") < 7:
            x = w.width("hb1")
            missed += w.admin("status", "--check") == 0 and x >= 5
            sleep(0.3)
        expect(not missed, "O7", "passed with a host over 5 ms:", missed)
        w.heal()
        t = timed(lambda: w.admin("status", "--check") == 0)
        expect(t < 20, "O7", "passes again after", t)


def c33_copy():
    with cluster([3], spares={"x1": "a"}) as w:
        shutil.copytree(w.D / "c/servers/a3", w.D / "c/servers/x1")
        p = w.D / "x1.toml"
        p.write_text(p.read_text().replace('name="x1"', 'name="a3"'))
        w.start("x1")
        sleep(6)
        expect(
            w.addr("a3") in [m["address"] for m in w.status()["members"]] and w.whole(),
            "C33",
            "the original stays",
        )
        back(w, "C7")


def c17_slow_server():
    with cluster([4, 3], rtt_ms=4) as w:
        x = worst(w, ["cluster"])
        n = [m["name"] for m in w.status()["members"] if m["anchor"] and m["site"] == "a"][0]
        w.link([n], None, 0, 15000)
        sleep(10)
        expect(
            worst(w, ["cluster"]) < x + 0.7
            and not [m for m in w.status()["members"] if m["name"] == n][0]["anchor"],
            "C17",
            x,
            w.widths(),
        )


def c15_floor():
    with cluster([3, 3], rtt_ms=8, wrong=True) as w:
        x = w.width("ha1")
        expect(w.admin("settings", "set", "--floor", "a,b,3") == 0, "floor")
        sleep(14)
        expect(
            0.9 < x - w.width("ha1") < 2 and 1.9 < x < 2.7, "C10", x, w.widths(), w.widths("site")
        )
        w.delay["a", "b"] = w.delay["b", "a"] = 1000
        w.heal()
        sleep(2)
        expect(any("floor" in e["text"] for e in w.events("alarm")), "C15", "alarm")


def c8_far():
    with cluster([3, 3, 3], rtt_ms=16) as w:
        for _ in range(3):
            n = w.status()["steerer"]
            w.kill(n)
            t = clock()
            top = 0
            while clock() - t < 4:
                top = max(top, worst(w, ["cluster"]))
                sleep(0.02)
            expect(top < 5 and worst(w, ["site"]) < 1, "C8 C12 C13", top, w.widths("site"))
            w.start(n)
            sleep(3)


def c23_host_clocks():
    with cluster([3]) as w:
        for k in (
            {"counter": 20 * MS},
            {"witness": -20 * MS},
            {"wall": 100 * MS},
            {"wall": 2000 * MS},
            {"wall": -5000 * MS},
        ):
            w.sig(signal.SIGSTOP, "ha1")
            w.jump("ha1", **k)
            x = w.width("ha1")
            w.sig(signal.SIGCONT, "ha1")
            d = [*k.values()][0]
            expect(x < 1 if d == -5000 * MS else x >= abs(d) / 2e6, "C23 C25", k, x)
            back(w, "C25", under=1)
            sleep(1)
        w.off("ha1")
        expect(not w.now("ha1"), "C24", "refused after a reboot")
        w.start("ha1")
        back(w, "C24")


def c28_wild_host():
    with cluster([3], wrong=True) as w:
        w.jump("ha1", *[-60 * MS] * 3)
        t = timed(lambda: (a := w.now("ha2")) and (b := w.now("ha1")) and b[1] >= a[0])
        sleep(1)
        expect(t < 0.6 and w.doubts("ha1") == 1, "C28", t, "s; windows", w.doubts("ha1"))


def c26_steps():
    with cluster([3, 3]) as w:
        for what, ns in (
            ("one server", ["a1"]),
            ("all servers", w.core),
            ("all machines", w.core + w.hosts),
        ):
            [w.jump(n, wall=3000 * MS) for n in ns]
            sleep(3)
            back(w, "C26 " + what, limit=0.1)
            sleep(4)


def c27_one_site():
    with cluster([3]) as w:
        [w.jump(n, wall=100 * MS) for n in w.core + w.hosts]
        sleep(4)
        expect(45 < w.width("ha1") < 55, "C27", w.widths())


def b7_fifty():
    with cluster([10] * 5, hosts=3, direct=True, remote=False) as w:
        n = len(w.events("elected"))
        sleep(15)
        expect(len(w.events("elected")) == n, "B7", "no false takeover")
        for how in (w.kill, w.off, w.kill):
            ns = {w.status()["steerer"], *w.R.sample(w.core, 15)}
            how(*ns)
            sleep(3)
            back(w, "B2", limit=0.1)
            w.start(*ns)
            sleep(3)
        w.off(*w.core)
        w.start(*w.core)
        t = timed(framed(w))
        expect(t < 3.5, "C40", t)


def c31_ten_operators():
    with cluster([3, 2], rtt_ms=6, remote=False) as w:
        acked, lost, counts, end = {}, [], [0, 0], clock() + 60

        def operator(key):
            for v in range(1, 10**5):
                if clock() > end:
                    return
                if w.cli("settings", "set", "--place", f"{key},{v / 1000},0", t=3).returncode == 0:
                    acked[key] = v
                    counts[0] += 1
                sleep(random.random() * 0.1)

        def auditor():
            while clock() < end + 4:
                owed = dict(acked)
                st = w.status()
                sleep(0.05)
                if st.get("steerer"):
                    have = {
                        p["site"]: round(p["latitude"] * 1000)
                        for p in st["settings"].get("places", [])
                    }
                    counts[1] += 1
                    lost.extend((k, v, have.get(k)) for k, v in owed.items() if have.get(k, 0) < v)

        ts = [threading.Thread(target=operator, args=(f"p{i}",)) for i in range(10)] + [
            threading.Thread(target=auditor)
        ]
        [t.start() for t in ts]
        faults = 0
        while clock() < end:
            n = w.last["steerer"]
            k = w.R.randrange(5)
            faults += 1
            [
                lambda: w.kill(n),
                lambda: w.off(*w.core),
                lambda: w.sig(signal.SIGSTOP, n),
                lambda: w.cut([n], w.core, w.R.random() < 0.5),
                lambda: w.off(n),
            ][k]()
            sleep(w.R.random())
            w.heal()
            w.sig(signal.SIGCONT, n)
            w.start(*w.core)
            sleep(0.5 + w.R.random())
        [t.join() for t in ts]
        expect(
            not lost and counts[0] > 50,
            "B5 C31 O8",
            counts[0],
            "changes acknowledged,",
            counts[1],
            "audits,",
            faults,
            "faults; lost:",
            lost[:3],
        )


def c16_requests():
    with Net([3], hosts=20, direct=True, remote=False, burst=1) as w:

        def udp():
            return int(
                [line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")][1][4]
            )

        def rate(seconds):
            a = udp()
            sleep(seconds)
            return (udp() - a) / seconds

        w.up(settle=8)
        calm = rate(8)
        n = w.status()["steerer"]
        w.kill(n)
        crash = rate(1)
        w.start(n)
        sleep(2)
        w.kill(*w.hosts)
        alone = rate(3)
        expect(
            7 < (calm - alone) / 40 < 12,
            "C16",
            (calm - alone) / 40,
            "requests a second for each host",
        )
        expect(crash < calm * 1.2, "B6 C12", "datagrams a second:", calm, "then", crash)


def b8_counters():
    with cluster([3], spares={"x1": "a"}, direct=True) as w:
        w.start("x1")
        seen = []
        end = clock() + 90
        while clock() < end:
            n = w.R.choice(w.core)
            w.kill(n)
            w.start(n)
            w.admin("steer", "transfer")
            w.member("add", "x1")
            w.member("remove", "x1")
            if (st := w.status()).get("steerer"):
                seen.append((st["epoch"], st["roster_version"]))
        el = [e["epoch"] for e in w.events("elected")]
        expect(
            seen == sorted(seen)
            and [v for _, v in seen] == sorted(v for _, v in seen)
            and len(set(el)) == len(el),
            "B8",
            len(seen),
            "restarts,",
            len(el),
            "epochs,",
            2 * len(seen),
            "changes",
        )


SCENES = {k: v for k, v in globals().items() if re.match(r"[bco]\d+_", k)}
if len(sys.argv) < 2:
    print(*SCENES, sep="\n")
    sys.exit()
SCENES[sys.argv[1]]()
print(*said, sep="\n")
verdict(bad, f"{sys.argv[1]}: {bad or 'held'}")
