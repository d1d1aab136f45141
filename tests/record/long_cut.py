"""long_cut.py SEED site|region FOLDER [SECONDS=900]: at default settings, site a or its region is
cut off for so long, and loses steerers in the cut. Soon after the heal, site a loses power, and
resumes. This only records; long_cut_check.py judges.

The oscillators on the two sides are as far apart as is allowed, and the seed says which side is
fast. ha1 and ha2 run PostgreSQL, ha3's clocks jump, ha4 outlives the power cut unheard, and ha5
has the agent of $LAST_RELEASE. That release's library reads on every host."""
import itertools
import json
import os
import random
import shutil
import signal
import subprocess as sp
import sys
import types
from pathlib import Path
from time import sleep

from net import HERE, MS, B, raw, until

import pg  # isort: skip (net first enters the network namespace)
from programs import Programs
from rig import Rig, S

SEED, PART, FOLDER = int(sys.argv[1]), sys.argv[2], sys.argv[3]
CUT_S = float(sys.argv[4]) if len(sys.argv) > 4 else 900
OLD = Path(os.environ.get("LAST_RELEASE", "build-ci/0.6.0")).resolve()
SCOPE, SITES_INSIDE, SHAPE = {"site": ("site", "a", [3, 3, 3]),
                              "region": ("r1", "ab", [3, 2, 3, 3])}[PART]
JUMPER, SURVIVOR, OLD_AGENT = "ha3", "ha4", "ha5"
LONGEST_NARROWING_S = 240
os.environ["STREAMS"] = "1"


def start_old_recorder() -> "sp.Popen[bytes]":
    (folder := w.D / "old").mkdir()
    sp.run(["cc", "-O2", "-pthread", f"-I{OLD}/source/include", HERE / "rec.c",
            f"-L{OLD}/build/lib", "-lspanclock", f"-Wl,-rpath,{OLD}/build/lib",
            "-o", folder / "rec"], check=True)
    pages = [w.M / f"{host}.page" for host in w.hosts]
    with open(folder / "online.json", "w") as out:
        w.helpers.append(sp.Popen([folder / "rec", folder, w.M / "mutes", "10", str(len(pages)),
                                   *pages, w.D / "c/hosts/a/remote.toml"], stdout=out))
    return w.helpers[-1]


def steerer(key: str) -> str:
    commits = [e for e in w.events("scope_committed") if key in e and e["server"] in inside]
    return str([e for e in commits if key == "region_id" or e["server"][0] == "a"][-1]["server"])


def kill_steerer(key: str = "site_id") -> None:
    w.note("fault", do="kill", node=(server := steerer(key)))
    w.kill(server)
    sleep(5)
    w.start(server)


def kill_widest_steerer() -> None:
    kill_steerer(f"{PART}_id")


def pause_steerer() -> None:
    w.note("fault", do="pause", node=(server := steerer(f"{PART}_id")))
    w.sig(signal.SIGSTOP, server)
    sleep(2)
    w.sig(signal.SIGCONT, server)


def lapse() -> None:
    """An agent is dead for longer than its lease."""
    began = raw()
    w.kill(SURVIVOR)
    sleep(13)
    w.start(SURVIVOR)
    w.note("lapse", began, node=SURVIVOR)


def jump() -> None:
    """All of a host's clocks. The ledger goes on stamping there, wrongly."""
    w.mute(JUMPER, 1)
    began, by = raw(), w.R.choice([-60, 60]) * MS
    w.sig(signal.SIGSTOP, JUMPER)
    w.jump(JUMPER, by, by, by)
    sleep(0.3)
    w.sig(signal.SIGCONT, JUMPER)
    sleep(2)
    w.mute(JUMPER, 0)
    w.note("wild", began, node=JUMPER)


def take_lists(name: str, scope: str) -> None:
    """With the ledger stopped. The old agent has no time in a cut, and so no list."""
    began = raw()
    commands = {host: sp.Popen([B + "spanclock", "doubtful", "--host", host, "--scope", scope,
                                "--page", w.M / f"{host}.page", "--timeout", "10"],
                               stdout=sp.PIPE, stderr=sp.PIPE, text=True) for host in stampers}
    said = {host: command.communicate() for host, command in commands.items()}
    (w.D / f"{name}.lists").write_text("".join(out for out, _ in said.values()))
    shutil.copy(w.D / "ledger.jsonl", w.D / f"{name}.ledger")
    w.note("lists", began, name=name,
           failed={host: said[host][1] for host, command in commands.items() if command.returncode})


def audit_in_the_cut() -> None:
    with programs.ledger_lock:
        take_lists("cut", SCOPE)
    w.note("status_text", text=w.cli("status", t=10).stdout)


def lose_power() -> None:
    dead = [node for node in w.insite("a") if node in w.procs and node != SURVIVOR]
    with programs.ledger_lock:
        take_lists("healed", "cluster")
        w.note("power_cut", nodes=dead)
        w.cut([SURVIVOR])
        w.off(*dead)
    for database in databases:
        database.crash()
    sleep(1)
    w.start(*dead)
    w.note("power_back")
    for database in databases:
        database.start()
    until(lambda: w.now("ha1", "site"), 120)
    sleep(5)
    w.heal()
    w.note("survivor_heard")


def dump(database: pg.Server) -> dict[int, int]:
    with database.connect() as db:
        return dict(db.execute(
            "SELECT amount, stamp_ns FROM entries LEFT JOIN spanclock.commits USING (txn)"))


# When each comes, as a share of the cut. The last three follow the refusal of cluster time.
FAULTS = [(0.05, kill_steerer), (0.15, lapse), (0.3, jump), (0.45, kill_widest_steerer),
          (0.6, pause_steerer), (0.84, kill_widest_steerer), (0.9, jump), (0.95, audit_in_the_cut)]

with Rig(SHAPE, hosts=[5, 2, 1, 1], flags=["--region", "r1,a,b"], seed=SEED, keep=FOLDER,
         burst=20) as w, pg.installed(types.SimpleNamespace(shm=w.M)) as start_database:
    inside = [node for site in SITES_INSIDE for node in w.insite(site)]
    stampers = [host for host in w.hosts if host in inside]
    for node in w.servers + w.hosts:
        w.rate(node, 99.9 if (node in inside) == SEED % 2 else -99.9)
    w.release[OLD_AGENT] = f"{OLD}/build/bin/"
    w.up(settle=10)
    old_recorder = start_old_recorder()
    databases = [start_database("plain", host="ha1"),
                 start_database("early", "shared_preload_libraries = 'spanclock'",
                                "spanclock.early_release = on", host="ha2")]
    for database in databases:
        database.ledger(scope=SCOPE).close()
    programs, numbers = Programs(w, SCOPE, OLD / "build/lib/libspanclock.so"), itertools.count()
    programs.run(programs.ledger(stampers), 0.04)
    programs.run(programs.chains([h for h in stampers if h not in (JUMPER, SURVIVOR, OLD_AGENT)]),
                 0.05)
    programs.run(programs.status(), 1)
    for database, other in itertools.permutations(databases):
        programs.run(programs.commits(database, numbers), random.uniform(0.02, 0.03))
        programs.run(programs.snapshots(database, other), 1)
    w.note("world", scope=SCOPE, inside=inside, survivor=SURVIVOR, old_agent=OLD_AGENT)
    sleep(10)
    w.cut([*inside, "admin"])
    w.note("cut")
    cut_at = raw()
    for share, fault in [*FAULTS, (1, w.heal)]:
        sleep(max(share * CUT_S - (raw() - cut_at) / S, 0))
        fault()
    w.note("heal")
    sleep(15)
    lose_power()
    until(lambda: all(w.width(host, "site") < 1 for host in w.hosts if host != OLD_AGENT),
          LONGEST_NARROWING_S)
    sleep(10)
    programs.stop()
    w.note("end")
    take_lists("end", "cluster")
    w.note("status_text", text=w.cli("status").stdout)
    old_recorder.terminate()
    old_recorder.wait()
    (w.D / "stamps.json").write_text(json.dumps({db.data.name: dump(db) for db in databases}))
