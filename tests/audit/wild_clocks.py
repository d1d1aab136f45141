"""Episodes in which all of a node's clocks go wrong where that is hardest to see."""

import time
from contextlib import AbstractContextManager, nullcontext

from cluster import Node
from director import Director
from record import CLUSTER, MS, SECOND


def server_creeps(director: Director) -> None:
    """Too slowly for its peers to prove, while the wall clocks pull steering to its limit."""
    cluster, draw, bound = director.cluster, director.random, director.plan.oscillator_ppm
    candidates = director.maskable()
    if not candidates:
        return
    wild, way = draw.choice(candidates), draw.choice((-1, 1))
    cluster.set_walls(time.time_ns() + draw.choice((way, way, -way)) * 100_000 * SECOND)
    if draw.random() < 0.7:  # it hides best among peers that lean its way
        for node in director.in_site(wild.site):
            cluster.bend(node, "rate", way * bound)
    for _ in range(draw.randint(1, 2)):
        cluster.bend(wild, "rate", int(way * draw.uniform(1.05, 4) * bound))
        director.sleep(3, 6)
    for node in director.in_site(wild.site):
        director.drift(node)


def unheard_server_jumps(director: Director) -> None:
    """It is away for long enough to miss its peers, but may be back before it is replaced."""
    cluster, draw = director.cluster, director.random
    candidates = director.maskable()
    if not candidates:
        return
    wild = draw.choice(candidates)
    others = [node for node in cluster.nodes if node is not wild]
    way = draw.choice(("in", "out", "both", "paused") if director.plan.relay_lan else ("paused",))
    length = draw.uniform(0.1, draw.choice((0.25, 0.5)))
    before, size = length * draw.random(), director.jump(MS // 2, SECOND)
    if way == "paused":
        cluster.pause(wild)
    elif way == "in":
        cluster.cut(others, [wild], both=False)
    else:
        cluster.cut([wild], others, both=way == "both")
    time.sleep(before)
    cluster.bend(wild, "all", size)
    time.sleep(length - before)
    cluster.cuts.clear()
    cluster.apply_network()
    cluster.resume(wild)
    time.sleep(0.3)


def unheard_server_keeps_jumping(director: Director) -> None:
    """Few of these land in the moments that matter, so it takes many."""
    for _ in range(8):
        unheard_server_jumps(director)
        director.settle()


def send_host_afar(director: Director, way: int) -> tuple[Node, int]:
    """Returns it and its new round trip, which leaves no slack if its clocks err in that way."""
    cluster = director.cluster
    host, detour_ms = director.random.choice(cluster.hosts), min(director.plan.refuse_ms, 30)
    for server in cluster.servers + cluster.spares:
        ends = (host.number, server.number) if way > 0 else (server.number, host.number)
        cluster.detours[ends] = detour_ms
    cluster.apply_network()
    # Or it would hold a span narrower than any that it can get, which is an exposure.
    cluster.power_off(host)
    cluster.start(host)
    director.wait_for(lambda: bool((read := cluster.latest_read(host, CLUSTER))
                                   and read.error == 0
                                   and read.half_width > detour_ms * MS / 2), "a far span")
    time.sleep(2 * director.plan.poll_ms / 1000)
    director.excuse("astray", host)
    return host, detour_ms * MS


def far_host_jumps(director: Director) -> None:
    """By less than its round trip. A quarter of that may stay, for jitter."""
    if not director.plan.relay_lan:
        return
    way = director.random.choice((-1, 1))
    host, round_trip = send_host_afar(director, way)
    director.cluster.bend(host, "all", int(way * director.random.uniform(0.6, 0.95) * round_trip))
    time.sleep(max(3 * director.plan.poll_ms / 1000, 0.3))
    with director.cluster.window("healed", node=host.name, error_ns=round_trip // 4):
        time.sleep(0.3)


def far_host_creeps(director: Director) -> None:
    """It may err by what two polls add, and by a millisecond of jitter."""
    if not director.plan.relay_lan:
        return
    plan, way = director.plan, director.random.choice((-1, 1))
    host, round_trip = send_host_afar(director, way)
    # Widening covers 3.5 times the bound. Left alone, the rest must add up to most of a round trip,
    # or it would vanish in the slack of the spans that it is compared with.
    seconds, error = 6, director.random.uniform(0.6, 0.95) * round_trip
    ppm = 5 * plan.oscillator_ppm + int(error / (seconds * SECOND) * 1e6)
    reported: AbstractContextManager[object] = director.cluster.window("creep", node=host.name)
    if director.random.random() < 0.3:  # a rate near the bound must heal, but may go unreported
        ppm, reported = int(director.random.uniform(1.05, 10) * plan.oscillator_ppm), nullcontext()
    allowed = MS + ppm * 2 * (plan.poll_ms + round_trip // MS)
    with director.cluster.window("healed", node=host.name, error_ns=allowed), reported:
        director.cluster.bend(host, "rate", way * ppm)
        time.sleep(seconds)
    director.drift(host)
