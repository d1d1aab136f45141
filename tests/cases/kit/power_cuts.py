"""Power cuts and restores in `world`, with three servers and their hosts in one site."""

import signal
import sys
import time

from world import World, disorder, until, verdict

S, H, HOUR = ["s1", "s2", "s3"], ["h1", "h2", "h3"], 3600 * 10**9
Disks = dict[str, bytes]


def disks_of(w: World) -> Disks:
    return {name: w.state(name).read_bytes() for name in S}


def put_back(w: World, disks: Disks) -> None:
    for name in S:
        w.state(name).write_bytes(disks[name])


def start_hosts(w: World, hosts: list[str] = H) -> None:
    for name in hosts:
        w.host(name, "east")


def await_steerer(w: World) -> None:
    until(lambda: w.status().get("steerer"), 20, "no steerer")


def all_in(w: World) -> bool:
    states = [member["state"] for member in w.status().get("members", [])]
    return sorted(states) == ["following", "following", "steering"]


def power_on(w: World, hosts: list[str] = H) -> None:
    w.start(*S)
    start_hosts(w, hosts)
    await_steerer(w)


def power_on_and_read(w: World, hosts: list[str], *words: str) -> None:
    """Any `words` are given to `recover`."""
    w.start(*S)
    start_hosts(w, hosts)
    if words:
        until(lambda: w.admin("recover", "--yes", *words).returncode == 0, 30, "no recovery")
    # After a restore, the date must first pass the 30 s that the hosts' files leave open.
    until(lambda: all(map(w.now, hosts)), 50, "the hosts don't read")
    time.sleep(2)


def found(w: World, hosts: list[str] = H, flags: tuple[object, ...] = ()) -> None:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), *flags)
    power_on(w, hosts)
    w.healthy()


def pass_hours(w: World, hosts: list[str], hours: int, still_s: float) -> None:
    """Advances every clock alike, once the processes have stood still for that long."""
    w.signal(signal.SIGSTOP, *S, *hosts)
    handles, w.handles = w.handles, {}
    time.sleep(still_s)
    for name in S + hosts:
        w.jump(name, counters=hours * HOUR, wall=hours * HOUR)
    w.signal(signal.SIGCONT, *S, *hosts)
    w.handles = handles
    until(lambda: all(map(w.now, hosts)), 20, f"the hosts don't read {hours} hours later")


def restore_with_slow_wall_clocks(
    w: World, hosts: list[str], slow: int, flags: tuple[object, ...] = ("--refuse-ms", 3)
) -> None:
    """Founds a cluster. Two hours later its servers come back on their first disks, that `slow`."""
    found(w, hosts, flags)
    backup = disks_of(w)
    pass_hours(w, hosts, 2, still_s=0.05)
    time.sleep(1)
    w.power_off(*S, *hosts)
    put_back(w, backup)
    for name in S:
        w.jump(name, wall=-slow)
    power_on(w, hosts)


def cut_power_after_a_day(w: World) -> tuple[Disks, Disks]:
    """Founds a cluster, and gives its first disks and its last. The hosts come back, and the
    servers' wall clocks will be 10 minutes slow."""
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    start_hosts(w)
    w.healthy()
    old = disks_of(w)
    pass_hours(w, H, 24, still_s=0.1)
    time.sleep(2)
    w.power_off(*S, *H)
    last = disks_of(w)
    for name in S:
        w.jump(name, wall=-600 * 10**9)
    start_hosts(w)
    return old, last


def start_on(w: World, disks: Disks) -> None:
    put_back(w, disks)
    w.start(*S)
    await_steerer(w)
    time.sleep(1)


def check_no_time(w: World) -> None:
    if any(map(w.now, H)):
        print("could not set the scene: the old disks gave time")
        sys.exit(2)


def judge_order(w: World, hosts: list[str], patience_s: float, preface: str = "") -> None:
    reads = until(lambda: all(map(w.now, hosts)), patience_s)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{preface}the hosts {'read' if reads else 'refuse'};"
        f" {count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )


def recover_and_judge(w: World, hosts: list[str], patience_s: float) -> None:
    code = w.admin("recover", "--yes", "--no-host-survived").returncode
    judge_order(w, hosts, patience_s, f"recover exits {code}, and ")
