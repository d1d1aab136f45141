#!/usr/bin/env python3
"""Runs a real cluster through faults, records what its clients get, and checks every promise.

  small   a fixed story on five servers, then a forged violation for each check
  large   for each seed, a random cluster and random episodes
  check   checks the record in --keep again

A seed fixes the cluster and the draws of faults, but not the timing of the processes.
"""

import argparse
import concurrent.futures
import gc
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import accidents
import checks
import episodes
import forgeries
import host_accidents
import old_disks
import operations
import output_checks
import scopes
import steering_checks
import utc
import width_checks
import wild_clocks
from cluster import Cluster, Plan
from director import Director, StillWide, Stuck
from record import CLUSTER, COMMIT_WAIT, READ, SCOPES, Record
from switch import Switch

Episode = Callable[[Director], None]
LATE = 75  # the exit status if nothing was wrong but widths, as docs/internals/ci.md has it
SCOPE_CHECKS = checks.CHECKS + width_checks.CHECKS
CLUSTER_CHECKS = steering_checks.CHECKS + output_checks.CHECKS
SMALL = Plan({"a": 3, "b": 1, "c": 1}, 1, 1000, 8, 100, relay_lan=True, wan_ms=2,
             regions={"r1": ["a", "b"]}, utc_ahead_ms=-3000)
SMALL_STORY: list[Episode] = [
    episodes.walls_are_wrong, episodes.steerer_crashes, episodes.steerer_wakes,
    episodes.steerer_returns, episodes.host_is_stranded, episodes.coordinator_crashes,
    utc.references_fail, episodes.stale_servers_meet,
    episodes.one_clock_jumps, episodes.host_clocks_jump,
    episodes.server_clocks_lie, wild_clocks.unheard_server_jumps, wild_clocks.far_host_jumps,
    episodes.machines_reboot, host_accidents.host_thaws, host_accidents.host_joins_staging,
    scopes.regions_change, accidents.one_of_two_jumps, accidents.wild_host_calls_first,
    episodes.storm, accidents.lone_server_lies]
EPISODES = list(dict.fromkeys(SMALL_STORY + [
    episodes.members_leave_and_return, episodes.majority_is_lost, episodes.everything_reboots,
    episodes.liar_in_a_storm, episodes.liar_returns, episodes.wild_host_meets_reboot,
    episodes.every_disk_goes_back, episodes.change_meets_blackout, episodes.absent_host_jumps,
    wild_clocks.server_creeps, wild_clocks.unheard_server_keeps_jumping,
    wild_clocks.far_host_creeps, old_disks.founders_return, old_disks.founders_return_late,
    old_disks.founders_recover, old_disks.same_disks_return_twice, old_disks.two_recoveries,
    episodes.changes_oppose, utc.utc_is_given_up,
    *scopes.EPISODES, *host_accidents.EPISODES, *accidents.EPISODES,
    *operations.EPISODES]))


def draw_plan(seed: int) -> Plan:
    draw = random.Random(f"plan {seed}")
    counts = draw.choice(((3, 3, 3), (3, 3, 3, 3), (5,), (4, 4), (3, 2, 2), (4, 1, 1, 0), (6, 3, 0),
                          (1, 1, 1, 1, 1)))
    ppm, refuse_ms, poll_ms = draw.choice(((100, 250, 200), (100, 250, 200), (1000, 15, 100),
                                           (500, 10, 200), (6666, 250, 20)))
    sites = dict(zip("abcde", counts))
    return Plan(sites, max(draw.randint(1, 3), 4 // len(counts)), ppm,
                refuse_ms, poll_ms, relay_lan=draw.random() < 0.5,
                wan_ms=draw.choice((0.2, 1, 2) if ppm > 1000 or 0 in counts else (0.2, 2, 5)),
                floor_ms=draw.choice((0, 0, 1, 8)), anchor_sites=draw.choice(((), (), ("a",))),
                burst=200, founders=draw.choice((None, None, 1, 3)),
                regions=scopes.draw_regions(draw, sites),
                utc_ahead_ms=draw.choice((0, 30, -3000, 100_000)))


def draw_episodes(seed: int, seconds: float, names: list[str]) -> Iterator[Episode]:
    draw, end = random.Random(f"episodes {seed}"), time.monotonic() + seconds
    if seed % 2 and not names:
        yield utc.references_fail
    choice = [each for each in EPISODES + [episodes.storm, accidents.accidents_combine] * 4
              if not names or each.__name__ in names]
    while time.monotonic() < end:
        yield draw.choice(choice)


def use_commands(cluster: Cluster, done: threading.Event) -> None:
    while not done.wait(0.2):
        with cluster.commanding:
            cluster.status()
        host = random.choice(cluster.hosts)
        where = "--page", cluster.page(host), "--scope", random.choice(("cluster", "site", "r1"))
        cluster.ask(READ, host.name, "now", *where)
        cluster.ask(COMMIT_WAIT, host.name, "wait", *where, "--timeout", 0.1)


def run(cluster: Cluster, seed: int, story: Iterable[Episode]) -> None:
    done = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as threads:
        cluster.set_up()
        director = Director(cluster, seed)
        director.reroute()
        for node in cluster.nodes:
            director.drift(node)
        cluster.start_clients()
        commands = threads.submit(use_commands, cluster, done)
        try:
            director.found()
            director.settle()
            for episode in story:
                cluster.enter("episode", name=episode.__name__)
                episode(director)
                director.settle()
            if cluster.switch:
                cluster.count_fast_replies()
        except StillWide:  # the run ends, and `heals_in_time` says whether that was allowed
            director.owe()
            cluster.enter("calm", still_wide=True)
        except Stuck as stuck:
            cluster.enter("failure", text=str(stuck))
        finally:
            done.set()
        commands.result()


def judge(record: Record) -> tuple[int, str]:
    """An exit status, and a report."""
    lines, failures = [], []
    failed: set[checks.Check] = set()
    for scope, name in SCOPES.items():
        view, counts = record.in_scope(scope), []
        for check in SCOPE_CHECKS + (CLUSTER_CHECKS if scope == CLUSTER else []):
            findings = list(check(view))
            broken = [finding for finding in findings if finding]
            counts.append(f"{check.__name__} {len(findings)}")
            if broken:
                failed.add(check)
                failures.append(f"  BROKEN {check.__name__} in the {name} scope, "
                                f"{len(broken)} times, first: {broken[0]}")
        lines.append(f"  judged in the {name} scope: " + ", ".join(counts))
    status = 1 if failed - {*width_checks.CHECKS} else LATE if failed else 0
    return status, "\n".join(lines + failures)


def audit(options: argparse.Namespace, seed: int) -> int:
    small = options.mode == "small"
    plan = SMALL if small else draw_plan(seed)
    folder = Path(tempfile.mkdtemp(prefix=f"spanclock-audit-{seed}-", dir=options.keep)).resolve()
    releases = [build.resolve() for build in (options.build, options.next) if build]
    cluster = Cluster(plan, releases, folder, Switch() if options.xdp else None)
    try:
        run(cluster, seed,
            SMALL_STORY if small else draw_episodes(seed, options.seconds, options.episode))
    finally:
        cluster.close()
    utc.convert_past_reads(cluster)
    record = Record.load(folder)
    status, report = judge(record)
    if status == 0 and small:
        verdicts = list(forgeries.verdicts(record))
        missed = [name for name, caught in verdicts if not caught]
        report += f"\n  forged violations: {len(verdicts)}, missed: {missed}"
        status = 1 if missed else 0
    print(f"seed {seed} {f'FAILED, see {folder}' if status else 'passed'}: {plan}\n{report}",
          flush=True)
    if status == 0 and not options.keep:
        shutil.rmtree(folder)
    return status


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("mode", choices=("small", "large", "check"))
    parser.add_argument("--build", type=Path, default=Path("build"))
    parser.add_argument("--next", type=Path,
                        help="the next release's build: each program starts as either release")
    parser.add_argument("--xdp", action="store_true",
                        help="servers answer by AF_XDP, in network namespaces; needs root")
    parser.add_argument("--seed", type=int, help="the first; by default 1 for small, else random")
    parser.add_argument("--seeds", type=int, default=1, help="how many")
    parser.add_argument("--jobs", type=int, default=1, help="how many at once")
    parser.add_argument("--seconds", type=float, default=120, help="for each seed of large")
    parser.add_argument("--episode", action="append", default=[], help="for large: only these",
                        choices=[each.__name__ for each in EPISODES])
    parser.add_argument("--keep", type=Path, help="a folder in which good records stay too")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    gc.set_threshold(10 ** 6)  # a record has millions of rows, and no cycles
    if options.mode == "check":
        status, report = judge(Record.load(options.keep))
        print(report)
        return status
    first = options.seed or (1 if options.mode == "small" else random.randrange(10 ** 6))
    seeds = range(first, first + options.seeds)
    if options.jobs == 1:
        results = [audit(options, seed) for seed in seeds]
    else:
        with concurrent.futures.ProcessPoolExecutor(options.jobs) as pool:
            results = list(pool.map(audit, [options] * len(seeds), seeds))
    print(f"{results.count(0)} of {len(results)} seeds passed")
    return 1 if 1 in results else max(results)


if __name__ == "__main__":
    sys.exit(main())
