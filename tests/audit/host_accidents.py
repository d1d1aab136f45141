"""Ordinary accidents of one host. Each leaves its mess for `settle`, so that they combine."""

import signal
import time
from pathlib import Path

from checks import STALL
from cluster import Node
from director import Director
from record import MS, SECOND


def restart_with(director: Director, host: Node, site_config: Path) -> None:
    director.cluster.kill(host)
    director.cluster.point_agent_at(host, site_config)
    director.cluster.start(host)


def misfile(director: Director, host: Node, site_config: Path) -> None:
    cluster = director.cluster
    director.excuse("misfiled", host)
    director.clean_up.callback(restart_with, director, host, cluster.site_config(host.site))
    restart_with(director, host, site_config)
    director.sleep(0.5, 1.5)


def host_thaws(director: Director) -> None:
    """It is frozen, perhaps while it can't sync. Its wall clock alone keeps the time."""
    cluster, host = director.cluster, director.pick_host()
    if director.random.random() < 0.5:
        director.take_away(host)
        director.sleep(0, 1)
    director.excuse("warned", host)
    cluster.pause(host, readers_too=True)
    length = abs(director.jump(2 * MS, SECOND))
    time.sleep(length / SECOND)
    for hand in ("counter", "witness"):
        cluster.bend(host, hand, -length)
    cluster.helpers[host.name].send_signal(signal.SIGCONT)
    time.sleep(0.5)


def host_is_restored(director: Director) -> None:
    """Its clocks are set anywhere, and VMClock says so."""
    cluster, host = director.cluster, director.pick_host()
    if director.random.random() < 0.5:
        director.take_away(host)
    director.excuse("warned", host)
    cluster.pause(host, readers_too=True)
    cluster.bend(host, "all", director.jump(MS // 10, 2 * SECOND))
    cluster.announce_restore(host)
    cluster.resume(host)
    time.sleep(0.3)


def host_joins_staging(director: Director) -> None:
    """Its agent gets the files of another cluster, with the same names and another time."""
    cluster, host = director.cluster, director.pick_host()
    misfile(director, host, cluster.staging_config(host.site))


def host_gets_wrong_folder(director: Director) -> None:
    """It claims another site, and so that site's floors and scopes."""
    cluster, host = director.cluster, director.pick_host()
    claimed = director.random.choice(list(director.plan.sites))
    # Only packets within its true site are quicker than a floor.
    if director.plan.floor_ms and claimed != host.site and any(
            server.site == host.site for server in director.members):
        director.excuse("beats_floor", host)
    misfile(director, host, cluster.site_config(claimed))


def host_walls_step(director: Director) -> None:
    """A step back costs nothing, and a step forward one sync."""
    cluster, way = director.cluster, director.random.choice((-1, 1))

    def step() -> None:
        for host in cluster.hosts:
            cluster.bend(host, "wall", way * abs(director.jump(20 * MS, 1000 * SECOND)))

    if way > 0:
        for host in cluster.hosts:
            director.excuse("parted", host)
        step()
        # A software clock's step wakes no agent, so the sync may be a poll away.
        time.sleep(director.plan.poll_ms / 1000 + STALL / SECOND)
    with cluster.window("calm"):
        if way < 0:
            step()
        time.sleep(0.2 + 4 * director.plan.poll_ms / 1000)


COMBINABLE = [host_thaws, host_is_restored, host_joins_staging, host_gets_wrong_folder]
EPISODES = [*COMBINABLE, host_walls_step]
