"""Right: all that programs use goes on in the scope of a site that is cut off, also once cluster
time is refused there and its servers have rebooted: reads, ids, commit waits, the queue, remote
reads, PostgreSQL, a new host, doubtful windows, and what the commands say. Release 0.6.0's agent
knows no lease, so its span widens until it is refused.
Trigger: the site is cut off from the majority. The control has no cut."""

import ctypes
import json
import os
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from pg import installed, present, snapshot
from stalls import Stalls
from world import BIN, LIB, MS, World, disorder, raw, until, verdict

control = sys.argv[1:] == ["control"]
OUTSIDE, INSIDE = ["a1", "a2", "a3", "a4"], ["c1", "c2", "c3"]
SECOND = ctypes.c_int64(1000 * MS)
TOO_WIDE = 2
stalls = Stalls()


def opened(call: str, *arguments: object, more: tuple[object, ...] = ()) -> ctypes.c_void_p:
    handle = ctypes.c_void_p()
    assert getattr(LIB, call)(*arguments, ctypes.byref(handle), *more) == 0, call
    return handle


def page(host: str) -> str:
    return str(world.shm / f"{host}.page")


def start_host(host: str) -> bool:
    """From here on, the world records its reads in the site's scope."""
    world.handles[host] = None
    world.host(host, "c")
    world.handles[host] = opened("spanclock_open_scope", page(host).encode(), b"site")
    return bool(until(lambda: world.now(host), 10))


def narrow(host: str) -> bool:
    span = world.now(host)
    return bool(span and span[1] - span[0] < 4 * MS)


def succeeds(*words: str, host: str = "h") -> bool:
    return bool(world.cli(*words, "--page", page(host)).returncode == 0)


def first_remote_read() -> list[int]:
    """Its status, or nothing if a stall spoilt it: replies 8 ms apart make a span too wide."""
    config = bytes(world.dir / "prod/hosts/c/agent.toml")
    remote = opened("spanclock_remote_open_scope", config, b"site", more=(None, ctypes.c_uint64()))
    start, span = raw(), (ctypes.c_int64 * 2)()
    status = LIB.spanclock_remote_now(remote, ctypes.c_int64(5000 * MS), span)
    return [] if status == TOO_WIDE and stalls.worst(start, raw()) else [status]


def library() -> dict[str, bool]:
    clock, words = world.handles["h"], (ctypes.c_int64 * 8)()
    present = ctypes.c_int64((world.now("h") or (0, 0))[1])
    queue, taken = opened("spanclock_queue_open", clock), ctypes.c_size_t()
    LIB.spanclock_queue_push(queue, present, ctypes.c_uint64(7))
    LIB.spanclock_queue_take(queue, words, ctypes.c_size_t(1), SECOND, ctypes.byref(taken))
    return {
        "the queue": taken.value == 1,
        "ids": LIB.spanclock_next_id(clock, words) == 0,
        "commit waits": LIB.spanclock_wait_past(clock, present, SECOND) == 0,
        "remote reads": until(first_remote_read, 10, "stalls spoil each remote read") == [0],
    }


def status_of(path: str) -> int:
    try:
        return int(urllib.request.urlopen(f"http://{world.real}.250:{world.port}{path}").status)
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


def commands() -> dict[str, bool]:
    why = json.loads(world.cli("why", "--json", "--scope", "site", "--page", page("new")).stdout)
    metrics = world.cli("metrics", "--page", page("new")).stdout
    return {
        "now": succeeds("now", "--scope", "site", host="new"),
        "the refusal of cluster time": succeeds("now", host="new") == control,
        "why": why["state"] == "synced" and why["refuses_in_ns"] is None,
        "health": succeeds("health", "--scope", "site", host="new"),
        "metrics": 'scope_syncing{kind="site",scope="c"} 1' in metrics,
        "readiness": status_of("/healthz/site") == 200,
        "readiness in all scopes": (status_of("/healthz") == 200) == control,
    }


def lists_a_jump() -> bool:
    """A list ends where its command began, and the window lasts for some syncs after the jump.
    So only a later list has the clear time that follows it."""
    span = until(lambda: world.now("new"), 5, "no span before the jump")
    del world.handles["new"]
    world.jump("new", 20 * MS, 20 * MS)
    wrong = span[1] + 20 * MS
    command = ("doubtful", "--host", "new", "--scope", "site", "--page", page("new"))
    for _ in range(5):  # each waits for three syncs
        records = [json.loads(line) for line in world.cli(*command).stdout.splitlines()]
        if {r["kind"] for r in records if r["from_ns"] <= wrong <= r["to_ns"]} != {"doubtful"}:
            break
        if any(r["kind"] == "clear" and r["from_ns"] > wrong for r in records):
            return True
    print(f"after a jump to {wrong}, the list is {records}")
    return False


with World(relayed=True) as world, installed(world) as postgres:
    for thread in world.threads:  # the relay stands for a LAN, which doesn't queue for a core
        os.setpriority(os.PRIO_PROCESS, thread.native_id, -20)
    world.software_clocks()
    world.init({name: name[0] for name in OUTSIDE + INSIDE}, "--refuse-ms", 4)
    world.start(*OUTSIDE, *INSIDE)
    until(lambda: start_host("h") and start_host("old"), 1, "no span")
    world.kill("old")
    world.argv["old"][0] = Path(os.environ["LAST_RELEASE"]) / "build/bin/spanclock-agent"
    world.start("old")
    if not control:
        world.cut(OUTSIDE, [*INSIDE, "h", "old", "new", "outside"])
    db = postgres("db", host="h").ledger(scope="site")
    until(lambda: control or not succeeds("now"), 30, "cluster time is never refused")
    until(lambda: control or not world.now("old"), 15)
    began = raw()
    works = {"0.6.0's agent": narrow("old") if control else not world.now("old")}
    for server in INSIDE:
        world.power_off(server)
        world.start(server)
        time.sleep(1.5)
    works["a new host"] = start_host("new")
    address = f"{world.real}.250:{world.port}"
    serve = ["metrics", "--page", page("new"), "--serve", "--listen", address]
    world.argv["http"] = [BIN / "spanclock", *serve]
    world.start("http")
    until(lambda: status_of("/metrics"), 10, "no metrics")
    works["reads"] = bool(until(lambda: narrow("h") and narrow("new"), 5))
    if not works["reads"]:
        if not (wrong := disorder(world.reads)[0]):
            stalls.check_scene(began)
        verdict(wrong, "the site's scope is wide or refused", late=True)
    db.execute("INSERT INTO entries VALUES (1)")
    works["PostgreSQL"] = snapshot(db, present(db)) == [1]
    works |= library() | commands()
    ended = raw()
    works["doubtful windows"] = lists_a_jump()
    works["order"] = disorder(world.reads)[0] == 0
failed = [name for name, right in works.items() if not right]
refusals = {"the refusal of cluster time", "readiness in all scopes"}
answers = {"order", "doubtful windows", "PostgreSQL", *refusals}
if failed and answers.isdisjoint(failed):  # the others need only spans under 4 ms
    print("Failed:", failed)
    stalls.check_scene(began, ended)
verdict(answers & {*failed}, f"of {len(works)} things, these failed: {failed}", late=failed)
