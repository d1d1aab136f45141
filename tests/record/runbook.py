"""Random procedures of the runbook, amid crashes. Each must end healthy, and lose no change."""
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time

from pathlib import Path
from world import BIN, World, until, disorder

LAST = Path(os.environ["LAST_RELEASE"]) / "build/bin"
seed = int(sys.argv[1])
R = random.Random(seed)
log = []
mixed = seed % 3 == 0


def bad(why):
    print(seed, "BAD", why, "\n", "\n ".join(log[-9:]))
    d = w.admin("status")
    print(d.stdout, d.stderr)
    sys.exit(1)


def admin(*words, ok=(0,), tries=4):
    if words[0] in ("member", "recover") and R.random() < 0.5:
        p = subprocess.Popen(
            [BIN / "spanclock", *map(str, words), "--config", w.dir / "prod/admin.toml"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            stdin=subprocess.DEVNULL,
        )
        d = R.random() * R.choice([0.02, 0.4, 5 if words[0] == "recover" else 0.3])
        time.sleep(d)
        p.kill()
        p.wait()
        log.append(f"killed {words} after {d:.3f}")
    if words[0] == "member" and "--files-only" not in words and R.random() < 0.5:
        m = R.choice([x for x in M if x in w.procs])

        def crash():
            time.sleep(R.random() * 0.3)
            w.kill(m)
            time.sleep(R.random() * 0.5)
            w.start(m)

        log.append(f"crash {m}")
        t = threading.Thread(target=crash)
        t.start()
        try:
            return retried(*words, ok=ok, tries=tries)
        finally:
            t.join()
    return retried(*words, ok=ok, tries=tries)


def retried(*words, ok=(0,), tries=4):
    for _ in range(tries):
        d = w.admin(*words)
        log.append(f"{words} -> {d.returncode} {d.stdout[:150]!r} {d.stderr[-250:]!r}")
        if d.returncode != 3:
            break
    if d.returncode not in ok:
        bad("exit")
    return d


def good():
    d = w.admin("status", "--check", "--timeout", 2)
    t = d.stdout
    return d.returncode == 0 or (
        "slewed away" in t
        and "WAITING" not in t
        and "not_syncing" not in t
        and "silent" not in t
        and t.count(f"{len(M)} of {len(M)}") == 3
        and "just now" not in t
    )


def healthy():
    if not until(good, 25):
        bad("unhealthy")


def pick(n):
    w.argv[n][0] = (R.choice([BIN, LAST]) if mixed else BIN) / "spanclock-server"
    log.append(f"{n} runs {'new' if w.argv[n][0].parent==BIN else 'old'}")


nums = itertools.count(20)
names = itertools.count(10)


def seeds():
    t = f"seeds = {json.dumps([w.address(n) for n in M])}"
    for p in [*w.dir.glob("prod/servers/*/server.toml"), w.dir / "prod/hosts/east/agent.toml"] + [
        w.dir / "prod/admin.toml"
    ]:
        p.write_text(re.sub(r"seeds = \[[^]]*\]", t, p.read_text()))
    w.signal(signal.SIGHUP, *H)


def move(n):
    w.numbers[n] = next(nums)
    p = w.argv[n][2]
    p.write_text(
        re.sub(r"(?m)^(address|listen) = .*", lambda m: f'{m[1]} = "{w.address(n)}"', p.read_text())
    )


def add(n):
    w.numbers[n] = next(nums)
    shutil.rmtree(w.dir / "prod/servers" / n, ignore_errors=True)
    words = ("member", "add", n, "--site", "east", "--address", w.address(n))
    admin(*words, "--files-only")
    w.adapt(n)
    pick(n)
    w.start(n)
    admin(*words)
    M.append(n)


def blip():
    n = R.choice(M)
    p = w.procs[n]
    d = R.random() * 0.1
    pause = R.choice([0.1, 0.4, 1])

    def go():
        time.sleep(d)
        p.send_signal(signal.SIGSTOP)
        time.sleep(pause)
        p.send_signal(signal.SIGCONT)

    log.append(f"blip {n} {pause}")
    t = threading.Thread(target=go)
    t.start()
    return t


with World() as w:
    signal.alarm(250)
    M = [f"s{i+1}" for i in range(R.choice([3, 3, 4, 5]))]
    H = ["h1", "h2", "h3"]
    w.bin = LAST if mixed else BIN  # whose feature level the cluster gets
    w.init(dict.fromkeys(M, "east"))
    w.bin = BIN
    w.start(*M)
    for h in H:
        w.host(h, "east")
    healthy()
    poll = 200
    end = time.time() + 100
    count = 0
    if R.random() < 0.5:
        w.argv["watch"] = [
            BIN / "spanclock",
            "status",
            "--watch",
            "--config",
            w.dir / "prod/admin.toml",
        ]
        w.start("watch")
    backup = None
    while time.time() < end and len(w.numbers) < 200:
        op = R.choice(
            (
                "restart reboot move moveall replace replace replace set set transfer wipe "
                "majority backup restore restore rotate"
            ).split()
        )
        n = R.choice(M)
        log.append(f"== {op} {n} of {M}")
        count += 1
        if op in ("restart", "reboot", "wipe", "move"):
            (w.kill if op == "restart" else w.power_off)(n)
            if op == "wipe":
                shutil.rmtree(w.state(n).parent)
            if op == "move":
                move(n)
                seeds()
            pick(n)
            w.start(n)
        elif op == "moveall":
            w.kill(*M)
            for m in M:
                move(m)
            seeds()
            w.start(*M)
        elif op == "replace":
            if R.random() < 0.5:
                w.power_off(n)
            admin("member", "remove", n)
            M.remove(n)
            w.power_off(n)
            add(R.choice([n, f"s{next(names)}"]))
            seeds()
        elif op == "set":
            t = blip()
            poll = R.randrange(100, 200)
            admin("settings", "set", "--poll-ms", poll)
            t.join()
        elif op == "transfer":
            t = blip()
            admin("steer", "transfer", ok=(0, 1))
            t.join()
        elif op == "majority":
            lost = [m for m in M if m != n]
            w.power_off(*lost)
            M[:] = [n]
            admin("recover", "--yes", "--timeout", 20)
            for m in lost:
                add(m)
            seeds()
            time.sleep(2)
            if "trust-hosts" in w.admin("status").stdout:
                admin("recover", "--yes", "--trust-hosts", "--timeout", 20)
        elif op == "backup":
            backup = (poll, list(M), {m: w.state(m).read_bytes() for m in M})
        elif op == "restore" and backup and sorted(backup[1]) == sorted(M):
            w.power_off(*M)
            mv = R.random() < 0.6
            log.append(f"moved {mv}")
            for m in M:
                w.state(m).write_bytes(backup[2][m])
                if mv:
                    move(m)
            seeds()
            w.start(*M)
            poll = backup[0]
            for _ in range(6):
                time.sleep(2)
                s = w.status()
                t = json.dumps(s.get("waits"))
                log.append(t[:500])
                if "trust-hosts" in t:
                    admin("recover", "--yes", "--trust-hosts", "--timeout", 20)
                elif "spanclock recover" in t:
                    admin("recover", "--yes", "--timeout", 20)
                elif t == "[]" and good():
                    break
        elif op == "rotate":
            for step in ("add", "use", "retire"):
                d = w.cli("key", "rotate", step, "--dir", w.dir / "prod", "--timeout", 15)
                log.append(f"{step} {d.returncode} {d.stderr}")
                if d.returncode:
                    bad("rotate")
                w.signal(signal.SIGHUP, *M, *H)
                if R.random() < 0.3:
                    w.kill(n)
                    w.start(n)
                    healthy()
        healthy()
        s = w.status()
        if s["settings"]["host_poll_ns"] != poll * 10**6 or sorted(
            m["name"] for m in s["members"]
        ) != sorted(M):
            bad(f"lost {poll} {M}")
    c = disorder(w.reads)
    if c[0]:
        bad(c)
    print(seed, "ok", count, len(w.reads))
