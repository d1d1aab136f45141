"""windows.py SEED SECONDS: on each of eight hosts, again and again, all clocks jump once or run
wild, amid restarts and pauses of its agent, cuts, lag and steps of its wall clock. The servers keep
sound clocks, but restart, and take changes. Every span that misses a sound host's must touch a
window that the host reported (L12), and reads must be right again (C28). In the share NOTICED
of the trials the fault is one that the host can notice by itself, and no span may miss (C23).
FORGE=window|late|noticed shows that each check can fail.
WITHOUT=a,b leaves out some of what happens beside the jump."""
import os
import random
import signal
import sys
import threading
import time
from time import sleep

from net import MS, raw, verdict
from rig import Rig, S

seed, seconds = int(sys.argv[1]), float(sys.argv[2])
FORGE, WITHOUT = os.environ.get("FORGE"), os.environ.get("WITHOUT", "").split(",")
# Servers, hosts, and the round trip between the sites.
WORLDS = [([3], [9], 0), ([3, 0], [1, 8], 10), ([2, 2], [9, 0], 2), ([1], [9], 0), ([5], [9], 0)]
shape, hosts, rtt_ms = WORLDS[seed % len(WORLDS)]
SMALL = (rtt_ms + 10) * MS  # an error within a round trip, with its lag, needs no window
flags = [f"--poll-ms={[200, 200, 1000][seed % 3]}", *["--floor=a,b,4.5"] * (rtt_ms == 10)]

with Rig(shape, hosts=hosts, rtt_ms=rtt_ms, flags=flags, seed=seed, burst=1, remote=False) as w:
    sound, *others = w.hosts
    w.up()
    end = time.monotonic() + seconds
    scopes = ["cluster"] + ["site"] * (rtt_ms != 10)
    wrong = {(h, k): [] for h in others for k in scopes}
    windows = {key: {} for key in wrong}
    trials, broken, over = [], [], False

    def watch():
        while not over:
            for h, k in wrong:
                before, a, span, after = w.now(sound, k), raw(), w.now(h, k), w.now(sound, k)
                if span and max(before[0] - span[1], span[0] - after[1]) > SMALL:
                    wrong[h, k].append((a, *span))
                count, *window = w.window(h, k)
                windows[h, k][count] = window
            sleep(0.002)

    def trial(h, R):
        by = R.choice([-1, 1]) * R.choice([40, 300, 900, 20000]) * MS
        story, began = [], raw()

        def jump():
            w.jump(h, by, by, by)

        def freeze():
            w.sig(signal.SIGSTOP, h)
            sleep(abs(by) / S % 19)
            w.jump(h, *3 * [-int(abs(by) % (19 * S))])
            w.sig(signal.SIGCONT, h)

        def run_wild():
            w.rate(h, by / abs(by) * 100000)
            sleep(0.5)
            w.rate(h, 0)

        def one_clock():
            w.jump(h, *R.choice([(by, 0, by), (by, 0, 0), (0, by, 0)]))

        def stand_still(suspended):
            w.sig(signal.SIGSTOP, h)
            lost = abs(by) % (19 * S)

            def thaw(c):
                c[5] -= lost
                c[6] -= lost - R.choice([0, 10000])
                c[9] += lost * suspended

            sleep(lost / S)
            w.bend(h, thaw)
            w.sig(signal.SIGCONT, h)

        def suspend():
            stand_still(True)

        def freeze_with_wall_set():
            stand_still(False)

        def lag(us):
            for n in w.core:
                w.L[w.at(n, h)] = w.delay.get((w.site[n], w.site[h]), 0) + us

        beside = {
            "kill": lambda: (w.sig(signal.SIGCONT, h), w.kill(h)),
            "start": lambda: w.start(h),
            "restart": lambda: (w.kill(h), w.start(h)),
            "pause": lambda: w.sig(signal.SIGSTOP, h),
            "resume": lambda: w.sig(signal.SIGCONT, h),
            "cut": lambda: w.cut([h]),
            "cut_some": lambda: w.cut([h], R.sample(w.core, len(w.core) - 1)),
            "heal": lambda: w.link([h], None, 2, 0),
            "loss": lambda: w.link([h], None, 2, 400),
            "lag": lambda: lag(10000),
            "wall_set": lambda: w.jump(h, wall=-by),
            "wall_back": lambda: w.jump(h, wall=-S),
            "wall_on": lambda: w.jump(h, wall=2 * MS),
            "reload": lambda: w.reload(h),
            "counter_on": lambda: w.jump(h, counter=50000),
        }
        steps = R.sample([x for x in beside.items() if x[0] not in WITHOUT], R.randint(0, 5))
        noticed = R.random() < float(os.environ.get("NOTICED", 0.3))
        faults = [one_clock, suspend, freeze_with_wall_set] if noticed else [jump, freeze, run_wild]
        fault = jump if FORGE == "noticed" else R.choice(faults)
        if fault is freeze_with_wall_set:  # a step back at once would hide it from everyone
            steps = [x for x in steps if x[0] not in ("wall_back", "wall_set")]
        steps.insert(R.randint(0, len(steps)) // 2, (f"{fault.__name__} {by // MS}", fault))
        for name, step in steps:
            story.append(f"{(raw() - began) / S:.3f} {name}")
            step()
            sleep(R.choice([0.001, 0.02, 0.1, 0.4]))
        for name in R.sample(["start", "resume", "heal"], 3):
            beside[name]()
        lag(0)
        calm = raw()
        sleep(3)
        trials.append(story)
        for k in scopes:
            spans, wrong[h, k] = wrong[h, k], []
            known = [] if FORGE == "window" else list(windows[h, k].values())
            missed = [r for r in spans if not any(r[1] <= b and a <= r[2] for a, b in known)]
            if noticed and spans:
                first, last = ((spans[i][0] - began) / S for i in (0, -1))
                broken.append(f"C23 {h} {k} {first:.3f} to {last:.3f} s: {story}")
            elif missed:
                first, last = ((missed[i][0] - began) / S for i in (0, -1))
                near = [[(t - missed[0][1]) // MS for t in x] for x in known[-2:]]
                broken.append(f"L12 {h} {k} {first:.3f} to {last:.3f} s, windows {near}: {story}")
            if spans and spans[-1][0] > (began if FORGE == "late" else calm + 2.5 * S):
                broken.append(f"C28 {h} {k}: {story}")

    def torment(h):
        R = random.Random(f"{seed}{h}")
        while time.monotonic() < end:
            trial(h, R)

    def unsettle():
        R = random.Random(seed)
        while time.monotonic() < end:
            ns = R.choice([[R.choice(w.core)], w.core])
            (w.off if len(ns) < len(w.core) - 1 else w.kill)(*ns)
            sleep(R.choice([0, 0.3]))
            w.start(*ns)
            w.admin("settings", "set", "--place", f"p,{R.randrange(90)},0")
            sleep(R.uniform(1, 4))

    [w.mute(h, 1) for h in others]
    watcher = threading.Thread(target=watch)
    jobs = [threading.Thread(target=torment, args=[h]) for h in others]
    jobs.append(threading.Thread(target=unsettle))
    [t.start() for t in [watcher, *jobs]]
    [t.join() for t in jobs]
    over = True
    watcher.join()
    print(*broken, sep="\n")
    verdict(broken or w.finish()["order"], f"{seed}: {len(trials)} trials, {len(broken)} broken")
