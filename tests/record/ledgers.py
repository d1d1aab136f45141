"""ledgers.py SEED SECONDS FOLDER: hosts stamp a ledger while their site steers by leases. In each
round two of them jump, around a lapse, a restart of their agent or a resume of the site. With the
hosts' lists, `order` must contradict nothing. FORGE=1 withholds the lists."""
import collections
import json
import os
import signal
import subprocess as sp
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import sleep
from typing import Any

from net import MS, B, raw, until

from programs import Programs  # isort: skip (net first enters the network namespace)
from rig import Rig

SEED, SECONDS, FOLDER = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
OLD = Path(os.environ.get("LAST_RELEASE", "build-ci/0.6.0")).resolve()
# With the second, a scope's time parts from the cluster's within seconds.
PPM = [100, 500][SEED % 2]
counts: collections.Counter[str] = collections.Counter()


def jump_while_away(host: str) -> None:
    how = w.R.choice(["cut", "pause", "kill", "term", "stay"])
    away_s, by = w.R.choice([0.3, 2, 8, 12]), w.R.choice([-1, 1]) * w.R.choice([1, 4, 30, 300]) * MS
    jumps_after_s = w.R.uniform(0, away_s)
    sleep(w.R.uniform(0, 3))
    w.note("fault", do=how, node=host, seconds=away_s)
    if how == "cut":
        w.link([host], servers, 2, 1000)
    elif how == "pause":
        w.sig(signal.SIGSTOP, host)
    elif how != "stay":
        w.kill(host, how=signal.SIGKILL if how == "kill" else signal.SIGTERM)
    sleep(jumps_after_s)
    w.jump(host, by, by, by)
    sleep(away_s - jumps_after_s)
    w.sig(signal.SIGCONT, host)
    w.start(host)
    if how == "cut" and not resuming:
        w.link([host], servers, 2, 0)


def resume_beside_unheard_hosts() -> None:
    sleep(w.R.uniform(0, 4))
    w.note("fault", do="resume")
    w.cut(hosts)
    w.off(*servers)
    w.link([*servers, "admin"], [node for node in w.all if node not in hosts], 2, 0)
    w.start(*servers)
    sleep(14)


def order(*words: str | Path) -> dict[str, Any]:
    done = sp.run([B + "spanclock", "order", w.D / "round.jsonl", "--json", *words],
                  capture_output=True, text=True)
    assert done.returncode in (0, 1, 3), done.stderr
    return dict(json.loads(done.stdout))


def audit(since: int) -> dict[str, Any]:
    with programs.ledger_lock, open(w.D / "ledger.jsonl") as ledger:
        ledger.seek(since)
        (w.D / "round.jsonl").write_text(ledger.read())
    lists = pool.map(lambda host: sp.run(
        [B + "spanclock", "doubtful", "--host", host, "--page", w.M / f"{host}.page"],
        stdout=sp.PIPE, text=True, check=True).stdout, hosts)
    (w.D / "round.lists").write_text("".join(lists))
    counts["contradicted_with_no_lists"] += order()["contradicted"]
    return order(*["--doubtful", w.D / "round.lists"] * ("FORGE" not in os.environ))


with Rig([3, 2, 6], hosts=[7, 0, 1], flags=["--region", "r1,a,b"], ppm=PPM, seed=SEED, keep=FOLDER,
         burst=1, remote=False) as w, ThreadPoolExecutor(7) as pool:
    servers, hosts = ([node for node in group if w.site[node] == "a"]
                      for group in (w.servers, w.hosts))
    w.up()
    w.finish()  # the ledger is the record here
    programs = Programs(w, "site", OLD / "build/lib/libspanclock.so")
    programs.run(programs.ledger(hosts), 0.01)
    sleep(1)
    end = time.monotonic() + SECONDS
    while time.monotonic() < end and not counts["contradicted"]:
        with programs.ledger_lock:
            since, began = (w.D / "ledger.jsonl").stat().st_size, raw()
        inside = w.R.choice([w.insite("a"), w.insite("a") + w.insite("b")])
        w.cut([*inside, "admin"])
        sleep(w.R.choice([3, 12]))
        resuming = w.R.random() < 0.4
        jobs = [pool.submit(jump_while_away, host) for host in w.R.sample(hosts, 2)]
        jobs += [pool.submit(resume_beside_unheard_hosts)] if resuming else []
        if w.R.random() < 0.3 and not resuming:
            sleep(w.R.uniform(0, 4))
            w.heal()
        for job in jobs:
            job.result()
        w.heal()
        sleep(3)
        until(lambda: all(w.now(host, "site") for host in hosts), 20, "the site has no time")
        report = audit(since)
        w.note("round", began, report=report)
        counts.update(rounds=1, resumes=resuming)
        counts.update({kind: report[kind]
                       for kind in ("events", "proved", "doubtful", "unlisted", "contradicted")})
    programs.stop()
print(SEED, dict(counts))
sys.exit(bool(counts["contradicted"]))
