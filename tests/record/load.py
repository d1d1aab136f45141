"""load.py SEED SECONDS FOLDER [SHAPE]: a random cluster under reads, ids, commit waits, remote
reads and commands, with overlapping faults that stay within the documented assumptions. It only
records; check.py judges. ONLY=a,b picks the kinds; CLOCKS=1 adds bad clocks, and HOLD=16 keeps
every fault up for so many seconds. MORE=1 adds new eras, floods, failing disks, key rotations and
racing changes of members; UTC=1 references and reads of UTC; OLD=FOLDER upgrades from the release
whose programs are there. CORE=1 adds hosts whose clocks all jump, frozen sites, floods past
capacity, power cuts during saves, partitions during `recover` and changes of floors; LEAP=30 a leap
second, so many seconds in. PATHS=1 adds small MTUs, dead parallel paths, scattered one-way cuts,
flapping links and replays."""
import collections
import itertools
import os
import random
import re
import shutil
import signal
import subprocess as sp
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from net import MS, B, raw, until
from rig import Rig, S

seed, seconds, folder = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
R = random.Random(seed)
ONLY = os.environ.get("ONLY")
HOLD = float(os.environ.get("HOLD", 3.7))
MORE, UTC, OLD, CORE, LEAP = map(os.environ.get, ("MORE", "UTC", "OLD", "CORE", "LEAP"))
STOP, CONT = signal.SIGSTOP, signal.SIGCONT
ROTATION = "add", "use", "retire"
SHAPES = (
    "3 33 333 2 22 222 5 32 21 221 30 330 4 321 311 22221 2220 43 111 1 31 3310 7 20 422".split()
)
shape = [int(c) for c in (sys.argv[4] if len(sys.argv) > 4 else SHAPES[seed % len(SHAPES)])]
sites = "abcdefgh"[: len(shape)]
unmask = max(shape) < 2 or R.random() < 0.3
hostn = [R.choice([3, 4]) if len(shape) == 1 else R.choice([1, 2, 3, 3]) for _ in sites]
# all hosts in one site, perhaps one without servers
if len(shape) > 1 and R.random() < 0.25:
    hostn = [0] * len(shape)
    hostn[R.randrange(len(shape))] = 4
while sum(hostn) < 3:
    hostn[R.randrange(len(sites))] += 1
spares = {f"x{i}": R.choice(sites) for i in (1, 2)}
spares["x3"] = spares["x2"]
regions = {"r1": list(sites[:2])}


def words(rs):
    return [x for r, v in rs.items() for x in ("--region", ",".join([r, *v]))]


with Rig(
    shape,
    hosts=hostn,
    spares=spares,
    flags=words(regions),
    seed=seed,
    keep=folder,
    burst=int(os.environ.get("BURST", 30)),
    unmask=unmask,
) as w:
    hosts, servers = w.hosts, w.servers
    members = set(w.core)
    unmasked = {x for x in sites if w.shape[x] == 1 and unmask}
    lan = R.choice([0, 0, 100, 250])
    rtt = {p: R.choice([1, 2, 4, 6]) * 1000 + 2 * lan for p in itertools.combinations(sites, 2)}
    for (s, t), r in rtt.items():
        k = R.choice([0.2, 0.8, 0.5, 0.5])
        w.delay[s, t], w.delay[t, s] = int(r * k), int(r * (1 - k))
    for x in sites:
        w.delay[x, x] = lan
    floors = len(sites) > 1 and R.random() < float(os.environ.get("FLOORS", 0.4))
    extra = {p: R.choice([3, 8, 12]) * 1000 * floors for p in rtt}
    w.heal()
    paused, cuts, rebooted, olds, tags, over, counter = (
        set(),
        {},
        set(),
        collections.defaultdict(list),
        set(),
        False,
        itertools.count(1),
    )
    admin = threading.Lock()
    guard = threading.RLock()
    down = collections.Counter()
    liar = {x: R.choice([n for n in w.core if w.site[n] == x]) for x in sites if w.shape[x] >= 3}

    unsaving, afterwards, steps = collections.Counter(), [], collections.deque(ROTATION)
    references = R.sample(w.core, 3 if len(w.core) >= 3 else 1) if UTC else []
    walls_behind: collections.Counter[str] = collections.Counter()  # the furthest they have been
    wild, pool = set(), ThreadPoolExecutor()
    resumed: set[str] = set()  # the sites and regions that have not narrowed since they resumed

    def snap(what, **k):
        w.note(
            what,
            members=sorted(members),
            up=sorted(set(w.procs) - paused),
            cut=sorted({p for c in cuts.values() for p in c}),
            unmasked=sorted(unmasked),
            regions=regions,
            rebooted=sorted(rebooted),
            tags=sorted(tags),
            unsaving=sorted(+unsaving),
            wild=sorted(wild),
            **k,
        )

    def countdowns():
        """The sites and regions whose waits for their leases `status` counts down."""
        a, waits = raw(), w.status().get("waits") or []
        found = (re.match(r"in the scope of \w+ (\w+),", x["why"]) for x in waits if x["left_ns"])
        if scopes := [match[1] for match in found if match]:
            w.note("countdown", a, scopes=scopes)
            resumed.update(scopes)
        return scopes

    def poller():
        while not over:
            countdowns()
            sleep(0.4)

    def utc_reader():
        with open(w.D / "utc", "w") as out:
            while not over:
                for row in filter(None, map(w.utc, hosts)):
                    print(*row, file=out)
                sleep(0.02)

    def boss():
        return w.last["steerer"]

    def M():
        return sorted(members)

    def pick():
        return R.choice([boss(), R.choice(M())])

    def site_servers(x):
        return [n for n in M() if w.site[n] == x]

    def gives(ms):
        return any(sum(w.site[n] == x for n in ms) >= (1 if x in unmasked else 2) for x in sites)

    def stop(ns, how, disk=None):
        with guard:
            # a wall clock that is wrong after the reboot
            ns = list(ns)
            rtc = R.random() < 0.3 and R.choice([-3600, -2, 2, 3600]) * 10**9
            # three hosts, or two servers of a site, keep the time; most disks stay current
            if how == "off" or disk:
                left = [n for n in M() + hosts if n not in rebooted and n not in ns]
                if sum(n in hosts for n in left) < 3 and not gives(
                    [n for n in left if n in members]
                ):
                    how, disk = "kill", None
                changing = "members" in tags and (not MORE or len(members) < 5 or "move" in tags)
                if disk and ("disk" in tags or len(members) < 3 or changing):
                    disk = None
            w.note("fault", do=how, nodes=ns, disk=disk)
            w.sig(CONT, *ns)
            paused.difference_update(ns)
            down.update(ns)
            (
                w.off(*ns)
                if how == "off"
                else w.kill(*ns, how=signal.SIGTERM if how == "term" else signal.SIGKILL)
            )
            if how == "off" and rtc:
                for n in ns:
                    walls_behind[n] = max(walls_behind[n] - rtc, 0)
                [w.bend(n, lambda c: c.__setitem__(7, c[7] + rtc)) for n in ns]
            if how == "off" or disk:
                rebooted.update(ns)
            if disk:
                tags.add("disk")
                for n in set(ns) & set(servers):
                    w.disk(n, R.choice(olds[n] or [None]) if disk == "old" else None)

        def undo():
            for n in R.sample(ns, len(ns)):
                with guard:
                    down[n] -= 1
                    down[n] or w.start(n)
                sleep(R.choice([0, 0, 0.05, 0.3]))

        return undo

    def pause(ns):
        w.note("fault", do="pause", nodes=ns)
        w.sig(STOP, *ns)
        paused.update(ns)
        return lambda: (w.sig(CONT, *ns), paused.difference_update(ns))

    def wire():
        with guard:
            dead = {p for c in list(cuts.values()) for p in c}
            for a in w.all:
                for b in w.all:
                    w.L[w.at(a, b) + 2] = 1000 if (a, b) in dead else 0

    def cut(side, others=None, way=None):
        others = [n for n in others or w.all if n not in side]
        way = way or R.choice(["both", "both", "in", "out"])
        key = next(counter)
        w.note(
            "fault",
            do="cut",
            nodes=side,
            others=others if len(others) + len(side) < len(w.all) else "all",
            way=way,
        )
        cuts[key] = [
            p
            for a in side
            for b in others
            for p in [(a, b)] * (way != "in") + [(b, a)] * (way != "out")
        ]
        wire()
        return lambda: (cuts.pop(key), wire())

    def how():
        return R.choice(["kill", "off", "off", "term"])

    def some(ns):
        return R.sample(ns, R.randint(1, len(ns)))

    def real(x):
        return [n for n in w.insite(x) if n in members or n in hosts]

    def f_crash():
        return stop([boss()], "kill")

    def f_one():
        return stop([pick()], how())

    def f_many():
        return stop(some(M()), how())

    def f_all():
        return stop(M(), how())

    def f_site_servers():
        return stop(site_servers(w.site[pick()]), how())

    def f_site():
        return stop(real(R.choice(sites)) or [pick()], how())

    def f_disk():
        return stop([pick()], how(), R.choice(["old", "empty"]))

    def f_site_disks():  # a power cut, of a site that holds under half of the cluster's disks
        x = R.choice(sites)
        if 0 < 2 * len(site_servers(x)) < len(members):
            return stop(real(x), "off", R.choice(["old", "empty"]))

    f_site_disks2 = f_site_disks

    def f_hosts():
        return stop(some(hosts), how())

    def move(ns, swap):
        ns = [n for n in ns if not down[n]]
        if "move" in tags or "members" in tags or not ns:
            return
        tags.update(["move", "members"])
        undo = stop(ns, how())
        w.note("fault", do="swap" if swap else "move", nodes=ns)
        for n, m in zip(ns, ns[1:]):
            if swap:
                w.ip[n], w.ip[m], w.port[n], w.port[m] = w.ip[m], w.ip[n], w.port[m], w.port[n]
        for n in ns * (not swap):
            w.port[n] = R.choice([p for p in (7340, 7350, 7360) if p != w.port[n]])
        w.reseed(M())
        w.heal()
        wire()
        sleep(0.1)
        w.sig(
            signal.SIGHUP,
            *[
                h
                for h in hosts
                if raw() - w.started[h] > 3e8 and (len(ns) > 1 or len(members) == 1) and not swap
            ],
        )
        return undo

    def f_move():
        return move([pick()], False)

    def f_move_many():
        return move(R.choice([M(), some(M())]), False)

    def f_swap():
        return move(R.choice([R.sample(M(), len(M())), some(M())]), True)

    def f_pause():
        return pause([pick()])

    def f_pause_many():
        return pause(some(M() + hosts))

    def f_isolate():
        return cut([pick()], R.choice([None, None, servers, hosts]))

    def f_site_cut():
        return cut(w.insite(R.choice(sites)))

    def f_link():
        return (
            cut(*map(w.insite, R.sample(sites, 2)))
            if len(sites) > 1
            else cut([pick()], [R.choice(M())])
        )

    def f_pair():
        return cut([pick()], some(M()))

    def f_split():
        return cut(R.sample(list(w.num), len(w.num) // 2))

    def f_host_cut():
        return cut(some(hosts), R.choice([None, some(M()), site_servers(R.choice(sites)) or None]))

    def f_weather():
        tags.add("weather")
        v = R.choice([0, 3000, 30000])
        w.note("fault", do="weather", jitter=v)
        w.link(w.all, w.all, 1, v, False)
        w.link(w.all, w.all, 3, 50, False)
        return lambda: (w.link(w.all, w.all, 1, 0, False), w.link(w.all, w.all, 3, 0, False))

    def f_port():  # a firewall shuts one of a server's two ports
        n = pick()
        k = R.choice([0, 1])
        tags.add("weather")
        w.note("fault", do="port", nodes=[n], which=k, others="some")
        w.link([n], None, 5, w.port[n] + k)
        return lambda: w.link([n], None, 5, 0)

    def f_loss():
        ns = R.choice([[pick()], w.insite(R.choice(sites)), w.all])
        tags.add("weather")
        v = R.choice([100, 300, 600])
        w.note("fault", do="loss", nodes=ns, per_mille=v, others="some")
        for a in ns:
            for b in w.all:
                for o in (w.at(a, b), w.at(b, a)):
                    w.L[o + 2] = max(w.L[o + 2], v)
        return wire

    def f_lag():
        ns = R.choice([[pick()], [R.choice(hosts)]])
        v = R.choice([2, 20, 150, 400]) * 1000
        way = R.choice([(1, 0), (0, 1), (1, 1)])
        tags.add("weather")
        w.note("fault", do="lag", nodes=ns, us=v, way=way, others="some")

        def put(v):
            for a in ns:
                for b in w.all:
                    for (p, q), on in zip([(a, b), (b, a)], way):
                        w.L[w.at(p, q)] = w.delay.get((w.site.get(p), w.site.get(q)), 0) + v * on

        put(v)
        return lambda: put(0)

    def p_mtu():  # 1,000 bytes must cost nothing, and less may cost only width
        ns, size = R.choice([[pick()], w.insite(R.choice(sites)), w.all]), 1000
        if R.random() < 0.5:
            size = R.choice([200, 300, 576, 800])
            tags.add("weather")
        w.note("fault", do="mtu", nodes=ns, size=size, others="some")
        w.link(ns, w.all, 4, size, both=R.random() < 0.7)
        return lambda: w.link(ns, w.all, 4, 0)

    def p_dead_paths():  # servers must avoid one path in four between sites, if they have no floor
        x = w.site[pick()]
        side, others, one_in = site_servers(x), [n for n in M() if w.site[n] != x], 4
        if floors or not side or not others or R.random() < 0.4:
            side, others, one_in = w.insite(x), list(w.num), R.choice([2, 4])
            tags.add("weather")
        w.note("fault", do="dead_paths", nodes=side, others=others, one_in=one_in)
        return w.drop_flows(side, others, one_in, R.getrandbits(31))

    def p_scattered_cuts():
        ns, share, key = R.choice([M(), M() + hosts]), R.choice([0.1, 0.3]), next(counter)
        cuts[key] = [p for p in itertools.permutations(ns, 2) if R.random() < share]
        w.note("fault", do="scattered_cuts", pairs=cuts[key])
        wire()
        return lambda: (cuts.pop(key), wire())

    def p_flap():
        side, done = R.choice([[pick()], w.insite(w.site[pick()])]), threading.Event()
        period, both = R.choice([0.06, 0.27, 0.55, 1.1]), R.random() < 0.5
        tags.add("weather")
        w.note("fault", do="flap", nodes=side, period=period, both=both, others="some")

        def flap():
            while not done.wait(period) and not over:
                w.cut(side, both=both)
                done.wait(period)
                wire()

        job = pool.submit(flap)
        return lambda: (done.set(), job.result())

    def p_replays():
        w.note("fault", do="replays")
        w.link(w.all, w.all, 3, R.choice([100, 500]))
        return lambda: w.link(w.all, w.all, 3, 0)

    def o_anchor_sites():
        have = [x for x in sites if site_servers(x)]
        command(
            "anchor_sites",
            "settings",
            "set",
            *R.choice([["--anchor-all-sites"], ["--anchor-sites", ",".join(some(have))]]),
        )

    def spare_clock():  # a node whose time the cluster can do without
        n = R.choice([pick(), R.choice(hosts)])
        left = [m for m in M() + hosts if m not in rebooted and m != n]
        if n in wild:
            return None
        if (
            sum(m in hosts for m in left) >= 3 or gives([m for m in left if m in members])
        ) and "liar" not in tags:
            rebooted.add(n)
            return n

    def c_hand():
        if n := spare_clock():
            d = R.choice([-1, 1]) * R.choice([50000, 3 * MS, 2000 * MS])
            w.note("fault", do="hand", nodes=[n], by=d, others="some")
            w.jump(n, *R.choice([(d, 0), (0, d)]))

    def c_suspend():
        if (n := spare_clock()) and n not in paused:
            w.note("fault", do="suspend", nodes=[n])
            w.mute(n, 1)
            w.sig(STOP, n)
            a = raw()
            sleep(R.choice([0.1, 1]))
            d = raw() - a

            def f(c):
                c[5] -= d
                c[6] -= d
                c[9] += d

            w.bend(n, f)
            w.note("jump", a, node=n)
            w.sig(CONT, n)
            w.mute(n, 0)

    def c_freeze():
        if (n := spare_clock()) and n not in paused:
            w.note("fault", do="freeze", nodes=[n])
            w.freeze([n], R.choice([0.02, 0.3, 1]))

    def c_step_back():
        d = -R.choice([1, 1000, 10**6]) * MS
        w.note("fault", do="step_back", by=d)
        [w.bend(n, lambda c: c.__setitem__(7, c[7] + d)) for n in servers + hosts]

    # half of the servers or more are lost for good, and the operator recovers, truthfully
    def f_lose(partition=False):
        left = set(R.sample(M(), len(members) // 2))
        if not gives(left) or not left & set(w.core):
            return
        gone = sorted(members - left)
        tags.add("members")
        rebooted.update(gone)
        w.note("fault", do="lose", nodes=gone)
        a = raw()
        w.off(*gone)
        sleep(R.choice([0.3, 1]))
        if (
            os.environ.get("CLOCKS")
            and R.random() < 0.4
            and gives(left - {n := R.choice(sorted(left))})
        ):
            w.note("fault", do="step", nodes=[n], by=600 * 10**9)
            w.jump(n, wall=600 * 10**9)
        sleep(R.choice([0, 1]))
        w.reseed(sorted(left))
        w.sig(signal.SIGHUP, *hosts)
        if partition:
            recover_beside_a_cut(sorted(left), gone)
        else:
            command("recover", "recover", "--yes", t=15).join()
        for n in gone:
            members.discard(n)
            w.disk(n, None)
            olds[n].clear()
            w.note("member", a, node=n, verb="remove", rc=0)
        for n in left:
            olds[n].clear()

    def recover_beside_a_cut(left, gone):  # the word names only those that are truly gone
        argv = "recover", "--yes", "--down", ",".join(gone)
        side = R.choice([some(left), [R.choice(left)], ["admin"], hosts])
        others, lasts = R.choice([None, left]), R.choice([0.3, 1, 4])

        def partition():
            sleep(R.choice([0, R.random() / 10, R.random(), R.random() * 3]))
            kind, n = R.choice(["cut", "cut", "pause", "kill"]), R.choice(left)
            heal = {
                "cut": lambda: cut(side, others),
                "pause": lambda: pause([n]),
                "kill": lambda: stop([n], "kill"),
            }[kind]()
            sleep(lasts)
            heal()

        (job := threading.Thread(target=partition)).start()
        sleep(0.03)
        command("recover", *argv, t=R.choice([2, 6])).join()
        job.join()
        sleep(1)
        command("recover", *argv[:2], t=15).join()
        until(lambda: w.status().get("steerer"), 3)
        w.note("recovered", survivors=left, members=[m["name"] for m in w.last["members"]])

    def x_lose_in_partition():
        f_lose(partition=True)

    def o_needless_recover():  # with a steerer in office, no word may do anything
        w.note("fault", do="needless_recover")
        command(
            "needless_recover",
            "recover",
            "--yes",
            *R.choice([[], ["--trust-hosts"], ["--no-host-survived"]]),
        ).join()

    def f_drift():
        [
            w.rate(n, R.choice([-99.9, 99.9]))
            for n in servers + hosts
            if n not in liar.values() or "liar" not in tags
        ]

    # repeated until it is answered, as the manual says
    def command(kind, *argv, then=None, t=3, lock=admin, **k):
        def run():
            with lock:
                for _ in range(12):
                    a = raw()
                    r = w.cli(*argv, "--json", t=t)
                    w.note(kind, a, argv=argv, rc=r.returncode, said=r.stderr[-300:], **k)
                    if r.returncode != 3:
                        break
                if r.returncode == 0 and then:
                    then()

        job = threading.Thread(target=run)
        job.start()
        commands.append(job)
        return job

    def o_set():
        v = next(counter)
        command("set", "settings", "set", "--place", f"p,{v / 1000},0", value=v)

    def o_transfer():
        command("transfer", "steer", "transfer", *R.choice([[], [R.choice(M())]]))

    def o_tune():
        command(
            "tune",
            "settings",
            "set",
            *R.choice(
                [
                    ["--anchors-per-site", R.choice([3, 4, 16])],
                    ["--poll-ms", R.choice([50, 200, 200, 400])],
                    ["--frame-ms", R.choice([20, 50, 50, 100])],
                    ["--takeover-ms", R.choice([150, 250, 250, 500])],
                ]
            ),
        )

    def o_regions():
        if "regions" in tags:
            return
        new = collections.defaultdict(list)
        [new[r].append(x) for x in sites if (r := R.choice(["r1", "r1", "r2", None]))]
        new = dict(new)

        def then():
            global regions
            regions = new

        if new or regions:
            tags.add("regions")
            command(
                "regions",
                "settings",
                "set",
                *words(new),
                *[x for r in set(regions) - set(new) for x in ("--no-region", r)],
                then=then,
            )

    def o_unmask():
        x = R.choice(sites)
        on = x not in unmasked
        if (
            x in liar
            and os.environ.get("CLOCKS")
            or "members" in tags
            or not site_servers(x)
            or rebooted
        ):
            return
        tags.add("members")
        command(
            "unmask",
            "settings",
            "set",
            "--unmasked-site" if on else "--no-unmasked-site",
            x,
            then=lambda: (unmasked.add if on else unmasked.discard)(x),
        )

    def o_member():
        if "members" in tags or "disk" in tags and (not MORE or len(members) < 5):
            return
        out = [n for n in servers if n not in members]
        n = (
            R.choice(out)
            if out and R.random() < (0.7 if len(members) <= len(w.core) else 0.35)
            else pick()
        )
        if n in members and (
            len(members) < 2
            or not gives(members - {n})
            or n in w.core
            and sum(c in members for c in w.core) < 2
            or os.environ.get("CLOCKS")
            and n in w.core
        ):
            return
        tags.add("members")
        if n in members:
            command(
                "member",
                "member",
                "remove",
                n,
                node=n,
                verb="remove",
                then=lambda: members.discard(n),
            )
        else:
            down[n] or w.start(n)
            command(
                "member",
                "member",
                "add",
                n,
                "--no-files",
                "--site",
                w.site[n],
                "--address",
                w.addr(n),
                node=n,
                verb="add",
                then=lambda: members.add(n),
            )

    o_member2 = o_member3 = o_member

    def c_step():
        d = R.choice([-1, 1]) * R.choice([1, 2, 37000]) * MS
        ns = R.choice([[pick()], [R.choice(hosts)]])
        tags.add("step")
        w.note("fault", do="step", nodes=ns, by=d)
        if d < 10 * MS or not tags - {"step"} and not rebooted:
            [w.jump(n, wall=d) for n in ns]
            d > 10 * MS and rebooted.update(ns)

    def c_liar():
        ns = [n for x, n in liar.items() if R.random() < 0.7 and x not in unmasked]
        d = R.choice([-1, 1]) * R.choice([300000, 3 * MS, 2000 * MS])
        tags.add("liar")
        rebooted.update(ns)
        w.note("fault", do="liar", nodes=ns, by=d)
        if R.random() < 0.6:
            [w.jump(n, d, d, d) for n in ns]
        else:
            [w.rate(n, R.choice([-1, 1]) * R.choice([300, 2000])) for n in ns]
            return lambda: [w.rate(n, 0) for n in ns]

    def m_bad_disk():
        ns = R.choice([[pick()], [pick()], some(M())])
        slow = R.choice([0, 0, 0.05, 0.4, 1.5])  # seconds for each fsync; 0: all fail
        w.note("fault", do="bad_disk", nodes=ns, slow=slow, others="some")
        unsaving.update(ns)
        for n in ns:
            w.disks[n][0 if slow else 1] = int(slow * 1e9) or 1
        a = raw()

        def undo():
            w.note("unsaving", a, nodes=[n for n in ns if not slow and w.disks[n][1]])
            unsaving.subtract(ns)
            for n in ns:
                w.disks[n][0 if slow else 1] = 0
            sleep(slow)

        return undo

    m_bad_disk2 = m_bad_disk

    def m_flood():
        ns, rate = R.choice([[pick()], M()]), R.choice([10000, 40000])
        w.note("fault", do="flood", nodes=ns, rate=rate, others="some")
        return w.flood(ns, rate).kill

    def m_members_race():  # two operators, each with a change of their own
        if "members" in tags or "disk" in tags or os.environ.get("CLOCKS"):
            return
        ns = R.sample(servers, 2)
        left = members - set(ns)
        if not gives(left) or not left & set(w.core):
            return
        tags.add("members")
        for n in ns:
            verb = "remove" if n in members else "add"
            new = ["--no-files", "--site", w.site[n], "--address", w.addr(n)] * (verb == "add")
            new and (down[n] or w.start(n))
            command(
                *["member", "member", verb, n, *new],
                lock=threading.Lock(),
                node=n,
                verb=verb,
                then=lambda n=n: members.symmetric_difference_update([n]),
            )

    def m_era():  # every machine reboots; the operator speaks once all are back
        if "era" in tags or "disk" in tags:
            return
        tags.update(["era", "disk"])
        ns = [n for n in servers + hosts if n in w.procs or down[n]]
        w.note("fault", do="era", nodes=ns)
        with guard:
            w.sig(CONT, *ns)
            paused.clear()
            down.update(ns)
            w.off(*ns)
            rebooted.update(servers + hosts)

        def undo():
            for n in ns:
                with guard:
                    down[n] -= 1
                    down[n] or w.start(n)

        def recover():
            until(lambda: w.status().get("steerer"), 15)
            word = "recover", "--yes", "--no-host-survived"
            if R.random() < 0.5:  # this alone must wait for the date
                command("era", *word, t=15).join()
            for n in list(walls_behind):
                w.jump(n, wall=walls_behind.pop(n))
            command("era", *word, "--trust-wall-clocks", t=15).join()
            until(lambda: all(w.now(h) for h in hosts), 5)

        afterwards.append(recover)
        return undo

    def rotate(lagging=None):
        a, step = raw(), steps[0]
        step == "add" and shutil.copytree(w.D / "c", w.D / "before", ignore=only_top(w.D / "c"))
        argv = ["key", "rotate", step, "--dir", str(w.D / "c")]
        r = sp.run([B + "spanclock", *argv], capture_output=True, text=True, stdin=sp.DEVNULL)
        w.note("rotate", a, argv=argv[:3], rc=r.returncode, said=r.stderr[-300:], lagging=lagging)
        if r.returncode == 0:
            steps.rotate(-1)
        elif step == "add":
            shutil.rmtree(w.D / "before")
        return r.returncode == 0 and step

    def only_top(top):
        return lambda _, names: [n for n in names if (top / n).is_dir() or n.endswith(".new")]

    def try_retired_key():
        sleep(0.5)
        config = w.D / "before/admin.toml"
        shutil.copy(w.D / "c/admin.toml", config)
        argv = [B + "spanclock", "status", "--config", config, "--timeout", "0.5"]
        w.note("retired_key", rc=sp.run(argv, capture_output=True).returncode)
        shutil.rmtree(w.D / "before")

    def m_rotate():  # one step; or two, between which one node misses its reload
        if "rotate" in tags:
            return
        tags.add("rotate")
        n = R.random() < 0.5 and R.choice([*w.core, *hosts])

        def run():
            a = raw()
            step = rotate()
            w.reload(*(m for m in servers + hosts if m != n))
            if step in ("add", "use") and n:
                step = rotate({"node": n, "since": a, "member": n in members}) or step
            w.reload(*servers, *hosts)
            step == "retire" and afterwards.append(try_retired_key)

        commands.append(threading.Thread(target=run))
        commands[-1].start()

    m_rotate2 = m_rotate

    def r_upgrade():  # or roll back
        n = R.choice([pick(), R.choice(M() + hosts)])
        if not w.release.pop(n, None) and R.random() < 0.3:
            w.release[n] = OLD + "/"
        return stop([n], "term")

    r_upgrade2 = r_upgrade3 = r_upgrade4 = r_upgrade5 = r_upgrade6 = r_upgrade

    def u_wrong_source():  # always the same one of three, and for good
        if len(references) == 3:
            d = R.choice([-1, 0, 1]) * R.choice([5, 100, 2000]) * MS
            w.note("source", node=references[0], by=d)
            w.source_error[references[0]] = d

    def u_references():  # the wrong source is never most of a list
        able = [n for n in references if n in members]
        new = able and R.choice([able, some(able)])
        if len(references) == 3 and new and new != references[:1] and "members" not in tags:
            tags.add("members")
            w.note("source", list=new)
            command("references", "settings", "set", "--utc-references", ",".join(new))

    def watch_wild(h, done):
        """Notes the spans of `h` that lie wholly before or after those of sound hosts."""
        wrong = collections.defaultdict(list)
        while not done.is_set() and not over:
            for k in ("cluster", "site", "r1"):
                sound = [o for o in hosts if o != h and (k != "site" or w.site[o] == w.site[h])]
                before = [x[0] for o in sound if (x := w.now(o, k))]
                a, span = raw(), w.now(h, k)
                after = [x[1] for o in sound if (x := w.now(o, k))]
                if span and before and after and (span[1] < max(before) or span[0] > min(after)):
                    wrong[k].append([a, *span])
            sleep(0.004)
        return wrong

    def x_wild_host():  # all its clocks jump together, which only a sync can show
        h = R.choice(hosts)
        left = [m for m in M() + hosts if m not in rebooted and m != h]
        if wild or rebooted or tags or h in paused or not gives([m for m in left if m in members]):
            return
        wild.add(h)
        rebooted.add(h)
        tags.update(["regions", "era"])
        by = R.choice([-1, 1]) * R.choice([60, 300, 1000, 20000]) * MS
        frozen, done = -S <= by < 0 and R.random() < 0.7, threading.Event()
        w.note("fault", do="wild", nodes=[h], by=by, frozen=frozen, others="some")
        w.mute(h, 1)
        count, began = w.window(h, "cluster")[0], raw()
        if frozen:
            w.sig(STOP, h)
            sleep(-by / S)
        w.jump(h, by, by, by)
        jumped, watch = raw(), pool.submit(watch_wild, h, done)
        w.sig(CONT, *[h] * (frozen and h not in paused))
        if by < 0 and R.random() < 0.5:  # its wall clock is set right
            sleep(R.choice([0.001, 0.05, 0.3]))
            w.jump(h, wall=-by)

        def report():
            calm = raw()
            sleep(3)
            done.set()
            wrong = watch.result()
            windows = {k: w.window(h, k) for k in wrong}
            facts = dict(host=h, count=count, jumped=jumped, calm=calm)
            w.note("wild", began, wrong=wrong, windows=windows, **facts)
            wild.clear()
            w.mute(h, 0)

        afterwards.append(report)

    x_wild_host2 = x_wild_host3 = x_wild_host

    def x_site_frozen():  # with its wall clocks set right, and perhaps its hosts too
        x = R.choice(sites)
        ns = site_servers(x) + [h for h in hosts if w.site[h] == x] * (R.random() < 0.4)
        kept = sum(h not in ns for h in hosts) >= 3 or gives(members - set(ns))
        if not ns or not kept or rebooted or tags or paused & set(ns):
            return
        rebooted.update(ns)
        tags.update(["step", "members"])
        apart = R.choice([0, 0, 10000, -10000, MS])
        w.note("fault", do="site_frozen", nodes=ns, apart=apart)
        lasts = R.choice([0.005, 0.05, 0.3, 1])
        w.freeze(ns, lasts, then=lambda: [w.jump(n, 0, apart) for n in ns])

    def x_uneven_liar():  # counter and witness part as they jump, and perhaps again and again
        ns = [n for x, n in liar.items() if x not in unmasked and set(w.core) <= members]
        if "liar" in tags or rebooted:
            return
        tags.update(["liar", "members"])
        rebooted.update(ns)
        d = R.choice([-1, 1]) * R.choice([100000, MS, 20 * MS, 2000 * MS])
        w.note("fault", do="uneven_liar", nodes=ns, by=d)
        for _ in range(R.choice([1, 1, 5, 40])):
            [w.jump(n, d, d + 10000, d) for n in ns]
            sleep(R.choice([0.01, 0.05]))

    def x_overload():
        if "overload" not in tags:
            tags.add("overload")
            ns = R.choice([[pick()], site_servers(w.site[pick()]) or M(), M()])
            w.note("fault", do="overload", nodes=ns, others="some")
            with guard:
                return w.overload(ns)

    def x_power_cut():  # while slow disks save a change, or just as it is acknowledged
        ns = R.choice([M(), M(), some(M())])
        for n in M():
            w.disks[n][0] = R.choice([20, 150, 400]) * MS
        o_set()
        commands[-1].join(R.choice([2, R.random()]))
        undo = stop(ns, "off")
        for n in servers:
            w.disks[n][0] = 0
        return undo

    x_power_cut2 = x_power_cut

    def x_floor():  # lowered before its link gets quicker, or raised after it has got slower
        if not rtt or "floor" in tags:
            return
        tags.add("floor")
        s, t = pair = R.choice(list(rtt))
        by = R.choice([-1, 1] if extra[pair] >= 2000 else [1]) * R.choice([500, 2000])

        def reroute():
            with guard:
                for a, b in (pair, pair[::-1]):
                    w.delay[a, b] += by
                    for p, q in itertools.product(w.insite(a), w.insite(b)):
                        w.L[w.at(p, q)] += by

        def change():
            new = extra[pair] + by
            argv = "settings", "set", "--floor", f"{s},{t},{new / 1000}"
            command("floor", *argv, then=lambda: then(new), pair=pair, us=new)

        def then(new):
            extra[pair] = new
            by < 0 and afterwards.append(lambda: (sleep(1), reroute()))

        w.note("fault", do="floor", pair=pair, by=by, others="some")
        if by > 0:
            reroute()
            sleep(0.5)
        change()

    x_floor2 = x_floor

    drawn = {"f_": 1, "o_": 1, "c_": os.environ.get("CLOCKS"), "m_": MORE, "r_": OLD, "u_": UTC}
    drawn["x_"], drawn["p_"] = CORE, os.environ.get("PATHS")
    K = {
        k[2:]: v
        for k, v in globals().items()
        if drawn.get(k[:2]) and (not ONLY or k[2:] in ONLY.split(","))
    }

    def owed(h):
        x = w.site[h]

        def g(y):
            return len(site_servers(y)) >= (1 if y in unmasked else 2)

        return ["cluster"] + ["site"] * g(x) + [r for r, v in regions.items() if x in v and g(x)]

    def wide(limit):
        return {f"{h}:{k}": v for h in hosts for k in owed(h) if (v := w.width(h, k)) >= limit}

    def wide_scopes() -> dict[str, float]:
        """The widest host's half-width in each scope that has not settled."""
        widest = {}
        for key, ms in sorted(wide(4.2).items(), key=lambda item: item[1]):
            host, scope = key.split(":")
            widest[w.site[host] if scope == "site" else scope] = ms
        return widest

    def look(what):
        if bad := wide(5):
            h, k = max(bad, key=bad.get).split(":")
            w.note("look", when=what, wide=bad, status=w.cli("status", t=1).stdout, why=w.why(h, k))

    def calm_window(a):
        sleep(3.05)
        st = w.status()
        look("calm")
        c = w.cli("status", "--check", "--servers-only", t=1)
        sleep(0.4)
        snap(
            "steady",
            a=a,
            kind="calm",
            steerer=st.get("steerer"),
            floors=st.get("settings", {}).get("floors"),
            doubts={h: w.window(h, "cluster")[0] for h in hosts},
            waits=st.get("waits"),
            states={
                m["name"]: [m["state"], m.get("half_width_ns")] for m in st.get("members", [])
            },
            check=c.returncode,
            check_said=c.stdout[-1500:] + c.stderr[-500:] if c.returncode else "",
        )
        return st

    for (s, t), x in extra.items():  # longer links, with true floors
        if x:
            w.delay[s, t] += x
            w.delay[t, s] += x
            rtt[s, t] += 2 * x
    w.heal()
    if OLD:
        w.release = dict.fromkeys(w.core + hosts, OLD + "/")
        w.init_argv[0] = OLD + "/spanclock"
    if floors or OLD:
        shutil.rmtree(w.D / "c/servers")
        keep = {p: p.read_text() for p in w.D.glob("c/hosts/*/remote.toml")}
        shutil.rmtree(w.D / "c")
        sp.run(
            [
                *w.init_argv,
                *[
                    k
                    for (s, t), x in extra.items()
                    for k in ("--floor", f"{s},{t},{x / 1000}")
                    if x
                ],
            ],
            check=True,
            capture_output=True,
        )
        [p.write_text(t) for p, t in keep.items()]
    LEAP and w.plan_leap(float(LEAP))
    [w.add_reference(n) for n in references]
    w.up()
    if UTC:
        w.admin("settings", "set", "--utc-references", ",".join(references))
        until(lambda: not any(w.utc(h)[2] for h in hosts), 30, "no UTC")
    w.reseed(M())
    w.note(
        "world",
        site=w.site,
        rtt_ms=max([*rtt.values(), 2 * lan]) / 1000,
        lan_us=lan,
        seed=seed,
        floors=floors,
        references=references,
    )
    watchers = [threading.Thread(target=f) for f in [poller] + [utc_reader] * bool(UTC)]
    [t.start() for t in watchers]
    try:
        a = raw() - 3 * 10**9
        sleep(1)
        snap("steady", a=a, kind="calm")
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            [olds[n].append(w.state(n).read_bytes()) for n in M() if w.state(n).exists()]
            names = [R.choice(list(K)) for _ in range(R.choice([1, 2, 2, 3, 3, 4]))]
            undos, commands = [], []
            tags.clear()
            rebooted.clear()
            began = raw()
            # the operator's word is true only if nothing else is going on
            names = [n for n in names if "lose" in n or "recover" in n][:1] or names
            for name in names:
                undos.append(K[name]())
                sleep(R.choice([0, 0.02, 0.15, 0.3, 0.6, R.random() * 1.5]))
            undos = [u for u in undos if u]
            if undos and (R.random() < 0.4 or HOLD > 4):
                a = raw()
                busy = any(t.is_alive() for t in commands)
                sleep(HOLD)
                busy or (snap("steady", a=a, kind="hold"), look("hold"))
            else:
                sleep(R.choice([0, 0.1, 0.4, 1.5]))
            for u in R.sample(undos, len(undos)):
                sleep(R.choice([0, 0.1, 0.3, R.random()]))
                u()
            a = raw()
            [t.join() for t in commands]
            w.reseed(M())
            while afterwards:
                afterwards.pop()()
            w.note("episode", began, names=names, healed=a)
            a = raw()
            # a removed server is stopped, and its disk emptied, as the runbook says
            for n in servers:
                if n not in members and n in w.procs and R.random() < 0.4 and "members" not in tags:
                    w.off(n)
                    w.disk(n, None)
                    olds[n].clear()
            st = calm_window(a)
            while countdowns() and raw() < a + 30 * S:
                until(lambda: not countdowns(), 30)
                st = calm_window(raw())
            t = raw()

            def servers_at(st):
                return {
                    m["name"]: m["half_width_ns"] / 1e6
                    for m in st.get("members", [])
                    if m.get("half_width_ns")
                }

            # A scope that has resumed may take minutes to narrow, and check.py follows that.
            def settled():
                return all(name in resumed and ms <= 250 for name, ms in wide_scopes().items())

            if not until(settled, 15):
                look("late")
                w.note(
                    "gave_up",
                    before=servers_at(st),
                    after=servers_at(w.status()),
                    wide=wide(4.2),
                    status=w.cli("status").stdout,
                )
                break
            w.note("narrow", t)
            resumed.intersection_update(wide_scopes())
    finally:
        over = True
        [t.join() for t in watchers]
        w.status()
