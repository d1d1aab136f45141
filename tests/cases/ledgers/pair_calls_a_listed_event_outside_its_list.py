"""`order --pair` says nothing false about an event (G9, G26). It may refuse to prove an order
because another event of that host is in no list. But it must not say of an event that lies in a
clear time that it is "outside its host's list", and leave the true cause unnamed.
Trigger: a host's list is saved before its reboot, as docs/runbook.md says, and its program stamps
one more event before the shutdown ends it. The control stops the program first."""

import json
import sys
import time

from world import World, until, verdict

with World() as world:
    servers = {f"s{n}": "east" for n in (1, 2, 3)}
    world.init(servers)
    world.start(*servers)
    ledger, lists = world.dir / "trades.jsonl", world.dir / "lists.jsonl"

    def boot():
        world.host("gw", "east")
        until(lambda: world.now("gw"), 20, "no time")
        time.sleep(1)

    def stamp(name):
        span = dict(zip(("earliest_ns", "latest_ns"), until(lambda: world.now("gw"), 5, "no time")))
        with ledger.open("a") as out:
            print(json.dumps({"id": name, "host": "gw", **span}), file=out)
        time.sleep(0.5)

    def save_list():
        done = world.cli("doubtful", "--host", "gw", "--page", world.shm / "gw.page")
        if done.returncode != 0 or '"doubtful"' in done.stdout:
            sys.exit(2)
        with lists.open("a") as out:
            out.write(done.stdout)

    boot()
    stamp("t1")
    stamp("t2")
    save_list()
    if "control" not in sys.argv:
        stamp("logout")
    world.power_off("gw")
    boot()
    stamp("t3")
    save_list()
    done = world.cli("order", ledger, "--doubtful", lists, "--pair", "t1", "t2")
    said = done.stdout.replace(f"{world.dir}/", "")
    false = [line for line in said.splitlines() if '"t1"' in line and "outside its host" in line]
    verdict(false and "logout" not in said, f"exit {done.returncode}: {said}")
